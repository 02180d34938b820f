"""A rolling upgrade from the previous release, a rollback and a second upgrade, under load."""

import asyncio
import json
import multiprocessing
import pickle
import signal
import subprocess
import time
from pathlib import Path

from bulk_writer import audit_bulk_keys, record_bulk_writes
from feature_run import STORAGE_SETTINGS
from history_checker import require
from local_cluster import LocalCluster, Program, kill_nodes, start_nodes, wait_until, wipe_node

GAME_FLAGS = ["--players", "50000", "--leaderboard-members", "50000", "--no-busy-poll"]
GAME_FLAGS += ["--threads", "3", "--connections", "600"]


def install_binary(cluster: LocalCluster, zone: str, binary: Path) -> None:
    """The procedure of docs/deployment.md."""
    for node in cluster.find_nodes(zone=zone):
        print(f"{time.strftime('%T')} {node.program.log_path.stem} gets {binary.name}", flush=True)
        status = node.program.stop()
        require(status in (0, -signal.SIGTERM), "SIGTERM gave an error", node.program.log_path)
        node.program.argv[0] = str(binary)
        node.program.start()
        cluster.wait_until_ready([node])
    cluster.wait_until_stable()
    wait_until("check-restart passes", lambda: cluster.try_command("check-restart").returncode == 0)


def rebuild_zone(cluster: LocalCluster, zone: str) -> None:
    """The zone's owner then loads its keys from the rebuilt replica."""
    print(f"{time.strftime('%T')} zone {zone} loses a disk and an owner", flush=True)
    wipe_node(cluster.find_nodes("storage", zone)[0])
    cluster.wait_until_stable()
    kill_nodes(cluster.find_nodes("compute", zone))
    start_nodes(cluster.find_nodes("compute", zone))
    cluster.wait_until_stable()


def run_upgrade(binary: Path, previous_binary: Path, tools: Path, directory: Path) -> str:
    settings = STORAGE_SETTINGS | {"TERCET_READ_REPLICAS": "true"}
    cluster = LocalCluster(previous_binary, directory / "cluster", 3, 3, settings)
    addresses, history_path = ",".join(cluster.list_addresses()), directory / "history"
    previous_version = cluster.read_status()["cluster_version"]
    cluster.binary = binary
    chaos, bench = str(tools / "tercet-chaos"), str(tools / "tercet-bench")
    record_argv = [chaos, "record", "--addresses", addresses, "--output", str(history_path)]
    record_argv += ["--duration", "1h", "--max-rate", "20000", "--clients-per-node", "3"]
    recorder = Program([*record_argv, "--replica-reads"], directory / "record.log", {})
    recorder.start()
    cluster.tools.append(recorder)
    stop_event = multiprocessing.Event()
    bulk_writer = multiprocessing.Process(
        target=record_bulk_writes, args=(cluster.list_addresses(), stop_event, directory / "bulk")
    )
    bulk_writer.start()
    game_argv = [bench, "run", "--addresses", addresses, *GAME_FLAGS, "--seed", "1"]
    try:
        subprocess.run([*game_argv, "--duration", "2s", "--rate", "3000"], check=True)
        install_binary(cluster, "a", binary)
        rebuild_zone(cluster, "a")
        install_binary(cluster, "b", binary)
        rebuild_zone(cluster, "c")
        require(cluster.try_command("finalize-upgrade").returncode, "finalized beside an old node")
        install_binary(cluster, "c", binary)
        rebuild_zone(cluster, "b")
        cluster.run_command("backup", directory / "backup")
        for zone in "cba":
            install_binary(cluster, zone, previous_binary)
        rebuild_zone(cluster, "a")
        require(cluster.read_status()["cluster_version"] == previous_version, "no rollback")
        for zone in "abc":
            install_binary(cluster, zone, binary)
        cluster.run_command("finalize-upgrade")
        # Hot keys and read replicas start now.
        time.sleep(10)
        rebuild_zone(cluster, "c")
    finally:
        stop_event.set()
        bulk_writer.join()
    versions = pickle.loads((directory / "bulk").read_bytes())
    versions = asyncio.run(audit_bulk_keys(cluster.list_addresses(), versions, "the cluster"))
    kill_nodes(cluster.nodes)
    start_nodes(cluster.nodes)
    cluster.wait_until_stable()
    require(recorder.stop(signal.SIGINT) == 0, "tercet-chaos record failed")
    asyncio.run(audit_bulk_keys(cluster.list_addresses(), versions, "the restarted cluster"))
    subprocess.run(
        [*game_argv, "--skip-preload", "--duration", "5s", "--rate", "10000"], check=True
    )
    status = cluster.read_status()
    require(status["cluster_version"] > previous_version, "no upgrade", json.dumps(status))
    mismatch_count = cluster.sum_metric("storage", "tercet_storage_digest_mismatches")
    require(mismatch_count == 0, "replicas differ", mismatch_count)
    cluster.delete_data()
    # The previous release restores what the new one has backed up before the finalization.
    restored = LocalCluster(previous_binary, directory / "restored", 1, 3, {})
    restored.run_command("restore", directory / "backup")
    older_versions = {index: set(range(1, max(last) + 1)) for index, last in versions.items()}
    asyncio.run(audit_bulk_keys(restored.list_addresses(), older_versions, "the restored backup"))
    restored.delete_data()
    result = subprocess.run(
        [chaos, "check", history_path], capture_output=True, text=True, check=False
    )
    require(result.returncode == 0, "tercet-chaos check failed", result.stdout, result.stderr)
    return result.stdout.splitlines()[0].split(": ", 1)[1]
