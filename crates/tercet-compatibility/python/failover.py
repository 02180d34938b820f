"""Writes through one client until STOP_FILE exists, with timeouts as in docs/clients.md.

Usage: failover.py CLIENT STOP_FILE PORT...
Prints `ok SEQUENCE UNIX_MILLISECONDS` for each acknowledged write.
"""

import asyncio
import sys
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import glide
import redis.asyncio.cluster
import redis.cluster
from redis.exceptions import RedisClusterException, RedisError

HOST = "127.0.0.1"
AddMember = Callable[[str, str], Awaitable[object]]


async def connect_redis_py(ports: list[int]) -> AddMember:
    client = redis.cluster.RedisCluster(
        startup_nodes=[redis.cluster.ClusterNode(HOST, port) for port in ports],
        socket_timeout=1,
        socket_connect_timeout=1,
    )
    return lambda key, member: asyncio.to_thread(client.sadd, key, member)


async def connect_redis_py_asyncio(ports: list[int]) -> AddMember:
    client = redis.asyncio.cluster.RedisCluster(
        startup_nodes=[redis.asyncio.cluster.ClusterNode(HOST, port) for port in ports],
        socket_timeout=1,
        socket_connect_timeout=1,
    )
    return client.sadd


async def connect_glide(ports: list[int]) -> AddMember:
    configuration = glide.GlideClusterClientConfiguration(
        [glide.NodeAddress(HOST, port) for port in ports],
        advanced_config=glide.AdvancedGlideClusterClientConfiguration(connection_timeout=1000),
    )
    client = await glide.GlideClusterClient.create(configuration)

    async def add_member(key: str, member: str) -> None:
        nonlocal client
        try:
            await client.sadd(key, [member])
        except glide.TimeoutError:
            # GLIDE keeps routing to a node that is silent but connected.
            old_client, client = client, await glide.GlideClusterClient.create(configuration)
            await old_client.close()
            raise

    return add_member


async def main() -> None:
    name, stop_file, *ports = sys.argv[1:]
    connectors = {
        "redis-py": connect_redis_py,
        "redis-py-asyncio": connect_redis_py_asyncio,
        "glide": connect_glide,
    }
    add_member = await connectors[name]([int(port) for port in ports])
    sequence = 0
    while not Path(stop_file).exists():
        sequence += 1
        try:
            await add_member(f"{{failover}}:{name}", str(sequence))
            print("ok", sequence, time.time_ns() // 1_000_000, flush=True)
        except (RedisError, RedisClusterException, glide.GlideError) as error:
            print("error", repr(error), flush=True)
        await asyncio.sleep(0.01)


if __name__ == "__main__":
    asyncio.run(main())
