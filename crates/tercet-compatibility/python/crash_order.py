"""Writes to the slot of `order` through several clients with default settings, across a fault.

Usage: crash_order.py glide|redis-py|redis-py-asyncio busy|idle STOP_FILE PORT
Prints `ready` before the fault may start, and one line of counts for each client at the end.
"""

import asyncio
import itertools
import sys
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import glide
import redis.asyncio.cluster
import redis.cluster
from redis.exceptions import RedisClusterException, RedisError

HOST = "127.0.0.1"
CLIENT_COUNT = 8
# Appends the values to the list, and returns the reply or error for each.
PushValues = Callable[[str, list[str]], Awaitable[list[object]]]


async def connect_glide(port: int) -> PushValues:
    configuration = glide.GlideClusterClientConfiguration([glide.NodeAddress(HOST, port)])
    client = await glide.GlideClusterClient.create(configuration)

    async def push_values(key: str, values: list[str]) -> list[object]:
        batch = glide.ClusterBatch(is_atomic=False)
        for value in values:
            batch.rpush(key, [value])
        return list(await client.exec(batch, raise_on_error=False) or [])

    return push_values


async def connect_redis_py(port: int) -> PushValues:
    client = redis.cluster.RedisCluster(HOST, port)

    async def push_values(key: str, values: list[str]) -> list[object]:
        return [await asyncio.to_thread(client.rpush, key, *values)] * len(values)

    return push_values


async def connect_redis_py_asyncio(port: int) -> PushValues:
    client = redis.asyncio.cluster.RedisCluster(HOST, port)

    async def push_values(key: str, values: list[str]) -> list[object]:
        return [await client.rpush(key, *values)] * len(values)

    return push_values


class Writer:
    """Appends 1, 2, 3, ... to a list, and records the replies."""

    def __init__(self, key: str, push_values: PushValues) -> None:
        self.key = key
        self.push_values = push_values
        self.sequences = itertools.count(1)
        self.acknowledged: set[int] = set()
        self.errors: list[str] = []
        self.reply_times: list[float] = []

    async def send_batch(self, length: int) -> None:
        values = [str(next(self.sequences)) for _ in range(length)]
        try:
            replies = await self.push_values(self.key, values)
        except (RedisError, RedisClusterException, glide.GlideError) as error:
            replies = [error] * length
        for value, reply in zip(values, replies, strict=True):
            if isinstance(reply, int):
                self.acknowledged.add(int(value))
                self.reply_times.append(time.monotonic())
            else:
                self.errors.append(str(reply))

    def report(self, stored: list[int]) -> None:
        applied = [sequence for sequence in dict.fromkeys(stored) if sequence in self.acknowledged]
        gaps = [later - earlier for earlier, later in itertools.pairwise(self.reply_times[1:])]
        counts = {
            "reordered": sum(earlier > later for earlier, later in itertools.pairwise(applied)),
            "repeated": len(stored) - len(set(stored)),
            "lost": len(self.acknowledged) - len(applied),
            "acknowledged": len(self.acknowledged),
            "errors": len(self.errors),
            "unknown_outcomes": sum("UNKNOWNOUTCOME" in error for error in self.errors),
            "gap_ms": round(1000 * max(gaps, default=0)),
        }
        print("counts", *itertools.chain.from_iterable(counts.items()))


async def main() -> None:
    library, scenario, stop_file, port = sys.argv[1:]
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(CLIENT_COUNT))
    connect, batch_length = {
        "glide": (connect_glide, 20),
        "redis-py": (connect_redis_py, 1),
        "redis-py-asyncio": (connect_redis_py_asyncio, 1),
    }[library]
    writers = [
        Writer(f"{{order}}:{library}:{scenario}:{index}", await connect(int(port)))
        for index in range(CLIENT_COUNT)
    ]
    for writer in writers:
        await writer.send_batch(1)
    print("ready", flush=True)

    async def run_scenario(writer: Writer) -> None:
        while not Path(stop_file).exists():
            if scenario == "busy":
                await writer.send_batch(batch_length)
            await asyncio.sleep(0.005)
        await writer.send_batch(batch_length)

    await asyncio.gather(*map(run_scenario, writers))
    reader = redis.cluster.RedisCluster(HOST, int(port))
    for writer in writers:
        writer.report([int(value) for value in reader.lrange(writer.key, 0, -1)])


if __name__ == "__main__":
    asyncio.run(main())
