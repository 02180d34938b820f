"""Checks the promises of a `tercet` binary on real processes. It needs root, `ip` and `nft`.

Each part has its own network and process namespaces. See journal/independent-promise-check.md.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from feature_run import FeatureRun
from local_cluster import kill_started_processes
from upgrade_run import GAME_FLAGS, run_upgrade

# The longest come first.
PARTS = ["features", "upgrade", "chaos", "three-sets", "game"]
GAME_FAULTS = ["kill:compute-0@5s", "pause:compute-1@5s+15s", "kill:zone-a@5s"]


def run_program(*argv: str | Path) -> str:
    result = subprocess.run(argv, stdout=subprocess.PIPE, text=True, check=False)
    print(result.stdout, flush=True)
    result.check_returncode()
    return result.stdout


def run_game(arguments: argparse.Namespace) -> str:
    """`tercet-bench` fails if any reply is wrong."""
    for fault in GAME_FAULTS:
        run_program(
            *[arguments.tools / "tercet-bench", "compare", "--systems", "tercet", *GAME_FLAGS],
            *["--binary", arguments.binary, "--compute-nodes", "3", "--storage-nodes", "3"],
            *["--rate", "10000", "--duration", "25s", "--fault", fault],
            *["--client-zones", "a,b,c", "--replica-reads"],
            *["--env", "TERCET_READ_REPLICAS=true"],
        )
    return f"no wrong answer through {', '.join(GAME_FAULTS)}"


def run_part(part: str, arguments: argparse.Namespace) -> str:
    binary, directory, seed = arguments.binary, arguments.output_directory, arguments.seed
    match part:
        case "features":
            return FeatureRun(binary, directory, 6, seed).run(arguments.faults)
        case "three-sets":
            # From these numbers of nodes on, each storage node is in three replica sets.
            return FeatureRun(binary, directory, 15, seed + 1).run(arguments.faults)
        case "upgrade":
            return run_upgrade(binary, arguments.previous_binary, arguments.tools, directory)
        case "game":
            return run_game(arguments)
    output = run_program(
        *[arguments.tools / "tercet-chaos", "soak", "--binary", binary, "--replica-reads"],
        *["--seed", str(seed * 1000), "--runs", "4", "--clusters", "1", "--max-rate", "10000"],
    )
    return output.splitlines()[-1]


def start_part(part: str, arguments: argparse.Namespace) -> bool:
    """Runs `part` in its namespaces, and prints its result. A part that fails keeps its logs."""
    directory = arguments.output_directory / part
    directory.mkdir()
    log_path, start_time = directory.with_suffix(".log"), time.monotonic()
    argv = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
    argv += ["env", f"TMPDIR={directory}", "sh", "-c", 'ip link set lo up && "$@"', "sh"]
    argv += [sys.executable, "-B", *sys.argv, "--inner-part", part]
    with log_path.open("w") as log:
        argv += ["--output-directory", str(directory)]
        status = subprocess.run(argv, stdout=log, stderr=log, check=False).returncode
    last_line = "".join(log_path.read_text().splitlines()[-1:])[:600]
    verdict = "PASS" if status == 0 else f"FAIL ({log_path})"
    print(f"{verdict} {part}, {time.monotonic() - start_time:.0f} s: {last_line}", flush=True)
    if status == 0:
        shutil.rmtree(directory)
    return status == 0


def parse_path(text: str) -> Path:
    return Path(text).resolve(strict=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=parse_path)
    parser.add_argument("--previous-binary", type=parse_path, help="the previous release")
    parser.add_argument(
        "--tools",
        type=Path,
        default=Path("target/release").resolve(),
        help="the directory of tercet-chaos and tercet-bench",
    )
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--faults", nargs="+", default=[], help="words in the names of faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=3, help="parts at a time, of 4 cores each")
    parser.add_argument("--output-directory", type=parse_path)
    parser.add_argument("--inner-part", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.inner_part:
        try:
            print(run_part(arguments.inner_part, arguments))
        finally:
            kill_started_processes()
        return 0
    if "upgrade" in arguments.parts and not arguments.previous_binary:
        parser.error("the part `upgrade` needs --previous-binary")
    arguments.output_directory = arguments.output_directory or Path(tempfile.mkdtemp())
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda part: start_part(part, arguments), arguments.parts))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
