"""Measures a standby's lag with a delay between the exporter and the standby, and the source's latency with and without it.

Usage: standby_benchmark.py [--rate N] [--round-trip-ms N] [--duration SECONDS] [--port N] [--source-nodes N] [WORKLOAD_FLAG...]
Needs tercet and tercet-bench on PATH, and redis-py. Data is written to $TMPDIR.
"""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import redis

PROXY_PORT_OFFSET = 90
WARMUP_SECONDS = 3


async def copy_with_delay(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float
) -> None:
    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def write_chunks() -> None:
        while True:
            due_time, chunk = await queue.get()
            await asyncio.sleep(due_time - time.monotonic())
            if not chunk:
                return writer.close()
            writer.write(chunk)

    task = asyncio.create_task(write_chunks())
    with contextlib.suppress(OSError):
        while chunk := await reader.read(1 << 20):
            queue.put_nowait((time.monotonic() + delay_seconds, chunk))
    queue.put_nowait((0, b""))
    await task


async def run_proxy(port: int, delay_seconds: float) -> None:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(
            copy_with_delay(reader, node_writer, delay_seconds),
            copy_with_delay(node_reader, writer, delay_seconds),
        )

    server = await asyncio.start_server(serve, "127.0.0.1", port + PROXY_PORT_OFFSET)
    await server.serve_forever()


@contextlib.contextmanager
def run_process(*arguments: object, output: int = subprocess.DEVNULL) -> Iterator[Any]:
    words = [str(argument) for argument in arguments]
    with subprocess.Popen(
        words, stdout=output, stderr=subprocess.DEVNULL, text=True
    ) as process:
        try:
            yield process
        finally:
            process.terminate()


def start_cluster(
    stack: contextlib.ExitStack, directory: Path, port: int, count: int
) -> Any:
    """Returns the description of its first compute node."""
    flags = [
        "--port",
        port,
        "--data-dir",
        directory,
        "--compute-nodes",
        count,
        "--storage-nodes",
        max(count, 3),
        "--threads",
        2,
    ]
    stack.enter_context(run_process("tercet", "dev", *flags))
    while not (directory / "cluster.json").exists():
        time.sleep(0.1)
    nodes = json.loads((directory / "cluster.json").read_text())["processes"]
    return next(node for node in nodes if node["role"] == "compute")


def measure_lags_ms(
    source_port: int, standby_port: int, duration_seconds: int
) -> list[float]:
    """Each is from the start of a write until a client of the standby has read it."""
    source = redis.RedisCluster(host="127.0.0.1", port=source_port)
    standby = redis.Redis(port=standby_port, protocol=2)

    def write_times() -> None:
        for _ in range(duration_seconds * 50):
            source.xadd("times", {"time": time.time()})
            time.sleep(0.02)

    threading.Thread(target=write_times, daemon=True).start()
    lags_ms: list[float] = []
    last_id = b"0"
    while len(lags_ms) < duration_seconds * 50:
        reply: Any = standby.xread({"times": last_id}, block=0)
        last_id = reply[0][1][-1][0]
        lags_ms += [
            (time.time() - float(fields[b"time"])) * 1000 for _, fields in reply[0][1]
        ]
    return sorted(lags_ms)


def read_latency(generator: Any) -> str:
    """Waits for the report of `tercet-bench run`."""
    cells = [cell.strip() for cell in generator.stdout.readlines()[-1].split("|")]
    return f"rate {cells[2]} read {cells[3]} write {cells[4]} failed {cells[5]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    for name, default in [
        ("rate", 100000),
        ("round-trip-ms", 80),
        ("duration", 20),
        ("port", 7000),
        ("source-nodes", 6),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default)
    options, workload = parser.parse_known_args()
    source_port, standby_port = options.port, options.port + 100
    proxy_address = f"127.0.0.1:{standby_port + PROXY_PORT_OFFSET}"
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        start_cluster(stack, directory / "source", source_port, options.source_nodes)
        node = start_cluster(stack, directory / "standby", standby_port, 1)
        proxy = run_proxy(standby_port, options.round_trip_ms / 2000)
        threading.Thread(target=asyncio.run, args=(proxy,), daemon=True).start()
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)
        stack.enter_context(run_process(*node["argv"], "--advertise", proxy_address))

        workload += ["--addresses", f"127.0.0.1:{source_port}", "--seed", "1"]
        subprocess.run(
            ["tercet-bench", "preload", *workload], check=True, capture_output=True
        )
        load = ["tercet-bench", "run", *workload, "--skip-preload", "--threads", "6"]
        load += ["--rate", str(options.rate), "--warmup", f"{WARMUP_SECONDS}s"]
        load += ["--duration", f"{options.duration}s"]
        # The first run ends the compaction of the preload.
        for _ in range(2):
            with run_process(*load, output=subprocess.PIPE) as generator:
                latency_alone = read_latency(generator)

        flags = [
            "--controllers",
            f"127.0.0.1:{source_port + 20}",
            "--target",
            proxy_address,
        ]
        exporter = stack.enter_context(
            run_process("tercet", "export", *flags, output=subprocess.PIPE)
        )
        copy_seconds = (
            next(i for i, line in enumerate(exporter.stdout) if "Following" in line) + 1
        )

        with run_process(*load, output=subprocess.PIPE) as generator:
            time.sleep(WARMUP_SECONDS)
            lags_ms = measure_lags_ms(source_port, standby_port, options.duration)
            latency_followed = read_latency(generator)
        exporter.terminate()
        lines = [line.split() for line in exporter.stdout if "Following" in line][
            WARMUP_SECONDS:
        ]
    record_rate = (int(lines[-1][1]) - int(lines[0][1])) / (len(lines) - 1)
    median, p99 = (lags_ms[int(len(lags_ms) * quantile)] for quantile in (0.5, 0.99))
    print(f"alone: {latency_alone}\nfollowed: {latency_followed}")
    print(
        f"copy {copy_seconds} s; {record_rate:.0f} records/s; lag in ms: median {median:.0f}, "
        f"p99 {p99:.0f}, maximum {lags_ms[-1]:.0f}; "
        f"highest reported lag {max(int(line[4]) for line in lines)} ms"
    )


if __name__ == "__main__":
    main()
