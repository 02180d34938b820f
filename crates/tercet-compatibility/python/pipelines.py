"""Pushes 1, 2, 3, ... to the list `{order}:CLIENT` in pipelines, until STOP_FILE exists.

Usage: pipelines.py CLIENT STOP_FILE PORT
Any error that the client passes on ends the program.
"""

import asyncio
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path

import glide
import redis.asyncio.cluster
import redis.cluster

HOST = "127.0.0.1"
PIPELINE_LENGTH = 50
SendPipeline = Callable[[str, range], Awaitable[object]]


async def connect_redis_py(port: int) -> SendPipeline:
    client = redis.cluster.RedisCluster(HOST, port)

    async def send_pipeline(key: str, numbers: range) -> None:
        pipeline = client.pipeline()
        for number in numbers:
            pipeline.rpush(key, number)
        pipeline.execute()

    return send_pipeline


async def connect_redis_py_asyncio(port: int) -> SendPipeline:
    client = redis.asyncio.cluster.RedisCluster(HOST, port)

    async def send_pipeline(key: str, numbers: range) -> None:
        pipeline = client.pipeline()
        for number in numbers:
            pipeline.execute_command("RPUSH", key, number)
        await pipeline.execute()

    return send_pipeline


async def connect_glide(port: int) -> SendPipeline:
    configuration = glide.GlideClusterClientConfiguration(
        [glide.NodeAddress(HOST, port)], request_timeout=10_000
    )
    client = await glide.GlideClusterClient.create(configuration)

    async def send_pipeline(key: str, numbers: range) -> None:
        batch = glide.ClusterBatch(is_atomic=False)
        for number in numbers:
            batch.rpush(key, [str(number)])
        await client.exec(batch, raise_on_error=True)

    return send_pipeline


async def main() -> None:
    name, stop_file, port = sys.argv[1:]
    connectors = {
        "redis-py": connect_redis_py,
        "redis-py-asyncio": connect_redis_py_asyncio,
        "glide": connect_glide,
    }
    send_pipeline = await connectors[name](int(port))
    first = 1
    while not Path(stop_file).exists():
        await send_pipeline(f"{{order}}:{name}", range(first, first + PIPELINE_LENGTH))
        first += PIPELINE_LENGTH
        await asyncio.sleep(0.005)


if __name__ == "__main__":
    asyncio.run(main())
