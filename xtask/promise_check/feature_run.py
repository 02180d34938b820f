"""A recorded run with read replicas, zone reads, eviction, JSON, a feed, a standby and a backup."""

import asyncio
import collections
import itertools
import json
import multiprocessing
import pickle
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from bulk_writer import audit_bulk_keys, record_bulk_writes
from fault_schedule import FaultSchedule
from history_checker import (
    SlotHistory,
    Violation,
    check_history,
    check_planted_violations,
    find_longest_gap,
    parse_feed,
    require,
)
from load_recorder import (
    TAGS,
    Operation,
    create_setup,
    format_id,
    list_audit_commands,
    record_load,
    send_pipeline,
)
from local_cluster import LocalCluster, Program, kill_nodes, start_nodes, wait_until
from resp_client import ClusterClient, find_slot
from slot_model import Line, State, apply_line

RECORDER_COUNT = 2
# A second feed appends changes of one slot to a stream in the cluster itself.
STREAM_KEY, STREAM_TAG = "stream", TAGS[3]
STORAGE_SETTINGS = {"TERCET_MEMTABLE_SIZE": "2MiB", "TERCET_SCRUB_INTERVAL": "20s"}
# The data is about 60 MB.
TOTAL_MEMORY_MB = 54
COUNTERS = [
    ("compute", "tercet_compute_replica_reads_total"),
    ("compute", "tercet_compute_evicted_bytes"),
    ("storage", "tercet_storage_rejected_appends_total"),
    ("storage", "tercet_storage_digest_mismatches"),
]


async def write_each_tag(
    cluster: LocalCluster, create_write: Callable[[str, int], Operation], history: list[Operation]
) -> None:
    client = ClusterClient(cluster.list_addresses())
    for tag in TAGS:
        for _ in range(100):
            await client.reload_slot_map()
            write = create_write(tag, max([0, *(op.write_id % 10**8 for op in history)]) + 1)
            await send_pipeline(
                client, client.find_endpoints(find_slot(tag))[0], [write], 20, history
            )
            if write.outcome == "success":
                break
            await asyncio.sleep(0.1)
        require(write.outcome == "success", "write fails in a healthy cluster", tag, write.outcome)


async def audit_tags(cluster: LocalCluster, name: str, history: list[Operation]) -> None:
    client = ClusterClient(cluster.list_addresses())
    for tag in TAGS:
        for command in list_audit_commands(tag):
            read = Operation(tag, "direct", [command], source=name, start_time=time.monotonic())
            read.set_outcome([await client.read_key(command)], time.monotonic())
            history.append(read)


def restore_in_parts(cluster: LocalCluster, location: Path) -> None:
    """The parts end inside the backup's groups of 64 slots."""
    parts = [
        cluster.create_tool(f"restore-{slots}", "restore", location, "--slots", slots)
        for slots in ["0-4000,16383", "4001-4010", "4011-16382"]
    ]
    for part in parts[:2]:
        part.start()
    require([part.wait_for_exit() for part in parts[:2]] == [0, 0], "a part of the restore failed")
    require(cluster.try_command("restore", location, "--finish").returncode, "--finish is early")
    parts[2].start()
    require(parts[2].wait_for_exit() == 0, "a part of the restore failed")
    cluster.run_command("restore", location, "--finish")


def check_slot(arguments: tuple[SlotHistory, str]) -> str | None:
    history, inspected_text = arguments
    try:
        state = check_history(history)
        inspected_state: State = {}
        for text in inspected_text.splitlines():
            apply_line(inspected_state, json.loads(text))
        require(not inspected_text or inspected_state == state, "`tercet inspect` differs")
    except Violation as violation:
        return f"{history.operations[0].tag} {violation}"
    return None


class FeatureRun:
    def __init__(self, binary: Path, directory: Path, node_count: int, seed: int) -> None:
        """`node_count` is the number of compute nodes, and that of storage nodes."""
        self.binary, self.directory, self.seed = binary, directory, seed
        settings = STORAGE_SETTINGS | {
            "TERCET_READ_REPLICAS": "true",
            "TERCET_STORAGE_REPLACEMENT_DELAY": "5s",
            "TERCET_MAX_MEMORY": f"{max(TOTAL_MEMORY_MB // node_count, 6)}MB",
            "TERCET_THREADS": "2" if node_count <= 6 else "1",
        }
        self.cluster = LocalCluster(binary, directory / "source", node_count, node_count, settings)
        self.standby = LocalCluster(binary, directory / "standby", 3, 3, STORAGE_SETTINGS)
        self.schedule = FaultSchedule(self.cluster, self.standby, seed)
        self.backup_location, self.feed_path = directory / "backup", directory / "feed.jsonl"
        self.history: list[Operation] = []
        self.stream_lines: list[Line] = []
        self.max_counts: dict[str, int] = {}

    def start_log_readers(self) -> tuple[Program, Program, Program]:
        cluster, position_path = self.cluster, self.directory / "feed.position"
        backup = cluster.create_tool("backup", "backup", self.backup_location, "--continuous")
        feed = cluster.create_tool(
            "feed", "changes", "--match", "g:*", "--snapshot", "--position-file", position_path
        )
        feed.output_path = self.feed_path
        targets = ",".join(self.standby.list_addresses())
        exporter = cluster.create_tool("exporter", "export", "--target", targets)
        stream_feed = cluster.create_tool(
            *["stream-feed", "changes", "--match", "g:*last", "--snapshot", "--stream", STREAM_KEY],
            *[
                "--slots",
                str(find_slot(STREAM_TAG)),
                "--target",
                ",".join(cluster.list_addresses()),
            ],
        )
        for tool in (backup, feed, exporter, stream_feed):
            tool.start()
        self.schedule.restartable_tools = [feed, exporter, stream_feed]
        wait_until("the stream's snapshot ends", self.read_stream)
        wait_until("the snapshot ends", lambda: self.feed_path.read_text().count("\n") >= 16384)
        wait_until("the exporter follows", lambda: "Following" in exporter.log_path.read_text())
        return backup, feed, exporter

    def read_stream(self) -> list[Line]:
        client = ClusterClient(self.cluster.list_addresses())
        entries = asyncio.run(client.read_key(["XRANGE", STREAM_KEY, "-", "+"]))
        return [json.loads(fields[1]) for _, fields in entries]

    def record_faults(self, fault_names: list[str]) -> tuple[float, float]:
        """Returns the interval of the load."""
        cluster, stop_event = self.cluster, multiprocessing.Event()
        addresses = cluster.list_addresses()
        paths = [self.directory / f"history-{index}" for index in range(RECORDER_COUNT)]
        processes = [
            multiprocessing.Process(
                target=record_bulk_writes, args=(addresses, stop_event, self.directory / "bulk")
            )
        ]
        for index, path in enumerate(paths):
            standby_addresses = self.standby.list_addresses() if index == 0 else []
            arguments = (addresses, standby_addresses, self.seed * 10 + index, stop_event, path)
            processes.append(multiprocessing.Process(target=record_load, args=arguments))
        for process in processes:
            process.start()
        start_time = time.monotonic()
        try:
            # Keys become hot after 5 to 15 s.
            time.sleep(10)
            for fault in self.schedule.list_faults():
                if fault_names and not any(name in fault.__name__ for name in fault_names):
                    continue
                print(f"{time.strftime('%T')} {time.monotonic():.2f} {fault.__name__}", flush=True)
                fault()
                cluster.wait_until_ready()
                self.standby.wait_until_ready()
                time.sleep(self.schedule.random.uniform(1, 4))
                for role, name in COUNTERS:
                    count = cluster.sum_metric(role, name)
                    self.max_counts[name] = max(count, self.max_counts.get(name, 0))
        finally:
            end_time = time.monotonic()
            stop_event.set()
            for process in processes:
                process.join()
        for path in paths:
            self.history += pickle.loads(path.read_bytes())
        return start_time, end_time

    def run(self, fault_names: list[str]) -> str:
        cluster, standby, history = self.cluster, self.standby, self.history
        backup, feed, exporter = self.start_log_readers()
        asyncio.run(write_each_tag(cluster, create_setup, history))
        load_interval = self.record_faults(fault_names)

        # The first audit reads what the compute nodes hold, and the second what storage holds.
        cluster.wait_until_stable()
        final_operations: list[Operation] = []
        asyncio.run(audit_tags(cluster, "owner", final_operations))
        versions = pickle.loads((self.directory / "bulk").read_bytes())
        versions = asyncio.run(audit_bulk_keys(cluster.list_addresses(), versions, "the cluster"))
        kill_nodes(cluster.nodes)
        start_nodes(cluster.nodes)
        cluster.wait_until_ready()

        def create_last_write(tag: str, write_id: int) -> Operation:
            marker = ["SET", f"{tag}last", format_id(write_id + 10**7) + "end"]
            return Operation(tag, "direct", [marker], write_id + 10**7)

        last_writes: list[Operation] = []
        asyncio.run(write_each_tag(cluster, create_last_write, last_writes))
        history += final_operations + last_writes

        def audit_cluster(target: LocalCluster, name: str) -> None:
            asyncio.run(audit_tags(target, name, history))
            asyncio.run(audit_bulk_keys(target.list_addresses(), versions, name))

        audit_cluster(cluster, "the restarted cluster")
        last_value = f'"{last_writes[-1].commands[0][2]}"'.encode()
        wait_until("the feed ends", lambda: last_value in self.feed_path.read_bytes())
        wait_until("the stream ends", lambda: self.read_stream()[-1]["value"].endswith("end"))
        self.stream_lines = self.read_stream()[1:]
        require(self.schedule.restartable_tools[-1].stop() == 0, "the stream's feed failed")
        cluster.run_command("demote")
        standby.run_command("promote")
        statuses = [exporter.wait_for_exit(), feed.stop(), backup.stop(signal.SIGINT)]
        require(statuses == [0, 0, 0], "the exporter, feed or backup failed", statuses)
        audit_cluster(standby, "the promoted standby")
        cluster.delete_data()
        standby.delete_data()
        restored = LocalCluster(self.binary, self.directory / "restored", 3, 3, {})
        restore_in_parts(restored, self.backup_location)
        audit_cluster(restored, "the restored backup")
        inspected_texts = {
            tag: restored.run_command("inspect", self.backup_location, "--hash-tag", tag[3:-1])
            for tag in TAGS[:6]
        }
        restored.delete_data()
        shutil.rmtree(self.backup_location)
        return self.check_record(load_interval, inspected_texts)

    def check_record(self, load_interval: tuple[float, float], inspected: dict[str, str]) -> str:
        with self.feed_path.open() as texts:
            transactions = parse_feed(texts)
        lines = itertools.chain(*transactions[find_slot(STREAM_TAG)])
        expected = [(line["lsn"], line["value"]) for line in lines if line["key"].endswith("last")]
        actual = [(line["lsn"], line["value"]) for line in self.stream_lines]
        require(actual == expected, "the stream differs from the feed", set(actual) ^ set(expected))
        schedule = self.schedule
        histories = {
            tag: SlotHistory(
                [],
                transactions[find_slot(tag)],
                schedule.outages,
                schedule.quorum_losses,
                load_interval,
            )
            for tag in TAGS
        }
        for operation in self.history:
            histories[operation.tag].operations.append(operation)
        with multiprocessing.Pool(4) as pool:
            arguments = [(histories[tag], inspected.get(tag, "")) for tag in TAGS]
            violations = [text for text in pool.map(check_slot, arguments, 1) if text]
        counts = collections.Counter(
            f"{'write' if op.write_id else 'read'} at {op.source}: {op.outcome}"
            for op in self.history
        )
        print(json.dumps(dict(sorted(counts.items())) | self.max_counts, indent=1))
        if violations:
            (self.directory / "histories").write_bytes(pickle.dumps(histories))
            raise Violation(f"{len(violations)} slots:\n" + "\n".join(violations))
        *used_counts, mismatch_count = (self.max_counts[name] for _, name in COUNTERS)
        require(all(used_counts[:2]) and not mismatch_count, "counters", self.max_counts)
        planted_count = check_planted_violations(histories[TAGS[-1]])
        gap_seconds, gap_time = max(find_longest_gap(history) for history in histories.values())
        successes = [op for op in self.history if op.outcome == "success"]
        by_source = collections.Counter(op.source for op in successes if not op.write_id)
        return (
            f"{sum(op.write_id > 0 for op in successes)} writes, {by_source.total()} reads "
            f"({by_source['replica']} at replicas, {by_source['standby']} at the standby), "
            f"longest gap {gap_seconds:.2f} s at {gap_time:.2f}, "
            f"{planted_count} planted violations detected"
        )
