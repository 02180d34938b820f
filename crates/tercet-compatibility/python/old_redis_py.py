"""Kills the process PID under redis-py 6, and prints whether a known fault of that version shows.

PID must own the key `a`, and another node the key `b`.

Usage: old_redis_py.py pipeline|transaction PID PORT
       old_redis_py.py scan STOP_FILE PORT

`scan` kills nothing. It writes from several threads until STOP_FILE exists, and then scans.
The thread that gets the first MOVED stalls until another has updated the map.
"""

import asyncio
import contextlib
import importlib
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(sys.prefix).parent / "redis-py-6"))
redis = importlib.import_module("redis")
assert redis.__version__.startswith("6."), redis.__version__


def stop_process(pid: int) -> None:
    """Returns once every thread has stopped. Until then, an event loop can still reply."""
    os.kill(pid, signal.SIGSTOP)
    while any(
        "State:\tT" not in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")
    ):
        time.sleep(0.001)


async def has_pipeline_fault(pid: int, port: int) -> bool:
    async with redis.asyncio.RedisCluster(host="127.0.0.1", port=port) as client:
        await client.pipeline().hset("b", "gold", 0).get("a").execute()
        # The crash follows the healthy node's replies.
        stop_process(pid)
        asyncio.get_running_loop().call_later(3, os.kill, pid, signal.SIGKILL)
        pipeline = client.pipeline().hset("b", "gold", 10).hincrby("b", "gold", 5).get("a")
        # The library's retry of HSET is refused.
        with contextlib.suppress(redis.ResponseError):
            await pipeline.execute()
        return int(await client.hget("b", "gold")) == 10


def has_transaction_fault(pid: int, port: int) -> bool:
    client = redis.RedisCluster(host="127.0.0.1", port=port)

    def is_broken(key: str) -> bool:
        try:
            with client.pipeline(transaction=True) as pipeline:
                pipeline.incr(key).execute()
        except Exception as error:
            return isinstance(error, AttributeError)
        return False

    assert not is_broken("a")
    os.kill(pid, signal.SIGKILL)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        is_broken("a")
        time.sleep(0.02)
    return is_broken("b")


def count_omitted_nodes(stop_file: Path, port: int) -> int:
    client = redis.RedisCluster(host="127.0.0.1", port=port)
    is_first_redirect, has_resumed = threading.Semaphore(), threading.Event()
    old_owner = client.get_node_from_key("order").name
    update_map = client.nodes_manager.update_moved_exception

    def update_map_after_stall(error: Exception) -> None:
        is_stalled = is_first_redirect.acquire(blocking=False)
        while is_stalled and client.get_node_from_key("order").name == old_owner:
            time.sleep(0.01)
        update_map(error)
        if is_stalled:
            has_resumed.set()

    client.nodes_manager.update_moved_exception = update_map_after_stall
    keys = {b"a", b"b", b"c"}
    for key in keys:
        client.set(key, 1)

    def write_key(_index: int) -> None:
        while not (stop_file.exists() and has_resumed.is_set()):
            with contextlib.suppress(redis.RedisError):
                client.incr("order")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_key, range(4)))
    return len(keys - set(client.scan_iter()))


if __name__ == "__main__":
    if sys.argv[1] == "scan":
        print(f"omitted nodes: {count_omitted_nodes(Path(sys.argv[2]), int(sys.argv[3]))}")
        sys.exit()
    pid, port = map(int, sys.argv[2:])
    if sys.argv[1] == "pipeline":
        print(f"fault: {asyncio.run(has_pipeline_fault(pid, port))}")
    else:
        print(f"fault: {has_transaction_fault(pid, port)}")
