"""Uses the features that depend on the topology through clients, on a cluster of several nodes.

Usage: features.py PORT
"""

import asyncio
import sys
from typing import Any

import glide
from redis.cluster import LoadBalancingStrategy, RedisCluster
from redis.exceptions import ResponseError

HOST = "127.0.0.1"
PORT = int(sys.argv[1])
KEYS = [f"key:{index}" for index in range(30)]
TIMEOUT_SECONDS = 30


async def check_replica_reads(writer: Any) -> None:
    readers = [
        RedisCluster(host=HOST, port=PORT, load_balancing_strategy=strategy)
        for strategy in LoadBalancingStrategy
    ]
    configuration = glide.GlideClusterClientConfiguration(
        [glide.NodeAddress(HOST, PORT)],
        read_from=glide.ReadFrom.PREFER_REPLICA,
        request_timeout=TIMEOUT_SECONDS * 1000,
    )
    glide_reader = await glide.GlideClusterClient.create(configuration)
    for key in KEYS * 3:
        expected = str(writer.incr(key)).encode()
        assert [reader.get(key) for reader in readers] == [expected] * len(readers)
        assert await glide_reader.get(key) == expected
    await glide_reader.close()


def check_functions(client: Any) -> None:
    client.function_load(
        "#!lua name=codecs\nredis.register_function('encode', function(keys) return cjson.encode("
        "{cmsgpack.unpack(cmsgpack.pack(keys[1])), bit.band(7, 2), struct.size('>I2')}) end)"
    )
    for key in KEYS:
        assert client.fcall("encode", 1, key) == f'["{key}",2,2]'


def check_messages(client: Any) -> None:
    nodes = client.get_primaries()
    subscriber = client.pubsub(node=nodes[0])
    subscriber.subscribe("news")
    assert subscriber.get_message(timeout=TIMEOUT_SECONDS)["type"] == "subscribe"
    for node in nodes:
        client.publish("news", node.name, target_nodes=node)
        assert subscriber.get_message(timeout=TIMEOUT_SECONDS)["data"] == node.name


def check_nodes(client: Any) -> None:
    key_count = 0
    for node in map(client.get_redis_connection, client.get_primaries()):
        assert (node.wait(1, 0), node.waitaof(1, 1, 0)) == (1, [1, 1])
        key_count += node.info("keyspace")["db0"]["keys"]
        for command, advice in [
            ("REPLICAOF NO ONE", "tercet import"),
            (f"CLUSTER MEET {HOST} {PORT}", "--controllers"),
            ("MODULE UNLOAD name", "Lua"),
        ]:
            try:
                reply = node.execute_command(*command.split())
            except ResponseError as error:
                reply = error
            assert advice in str(reply), (command, reply)
    assert sorted(client.scan_iter()) == sorted(KEYS)
    assert key_count == len(KEYS)


def main() -> None:
    client = RedisCluster(host=HOST, port=PORT, decode_responses=True)
    asyncio.run(check_replica_reads(client))
    check_functions(client)
    check_messages(client)
    check_nodes(client)


if __name__ == "__main__":
    main()
