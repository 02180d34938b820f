"""Reads each key right after writing it, with a library's setting for replicas, and then scans.

Usage: replica_reads.py SETTING PORT KEY_COUNT [ZONE]
SETTING is a `ReadFrom` of GLIDE or a `LoadBalancingStrategy` of redis-py.
"""

import asyncio
import sys

import glide
import redis.cluster

HOST = "127.0.0.1"
ROUND_COUNT = 4


def check_redis_py(setting: str, port: int, keys: list[str]) -> None:
    strategy = redis.cluster.LoadBalancingStrategy[setting]
    client = redis.cluster.RedisCluster(HOST, port, load_balancing_strategy=strategy)
    for value in range(ROUND_COUNT):
        for key in keys:
            client.set(key, value)
            assert client.get(key) == str(value).encode()
    assert sorted(client.scan_iter()) == sorted(key.encode() for key in keys)


async def check_glide(setting: str, port: int, keys: list[str], zone: str | None) -> None:
    configuration = glide.GlideClusterClientConfiguration(
        [glide.NodeAddress(HOST, port)],
        read_from=glide.ReadFrom[setting],
        client_az=zone,
        request_timeout=60_000,
    )
    client = await glide.GlideClusterClient.create(configuration)
    for value in range(ROUND_COUNT):
        for key in keys:
            await client.set(key, str(value))
            assert await client.get(key) == str(value).encode()
    cursor, scanned_keys = glide.ClusterScanCursor(), list[bytes]()
    while not cursor.is_finished():
        next_cursor, page = await client.scan(cursor)
        assert isinstance(next_cursor, glide.ClusterScanCursor) and isinstance(page, list)
        cursor = next_cursor
        scanned_keys += page
    assert sorted(scanned_keys) == sorted(key.encode() for key in keys)
    await client.close()


setting, port, key_count, *zones = sys.argv[1:]
keys = [f"key{index}" for index in range(int(key_count))]
if setting in glide.ReadFrom.__members__:
    asyncio.run(check_glide(setting, int(port), keys, zones[0] if zones else None))
else:
    check_redis_py(setting, int(port), keys)
