"""Uses the JSON helpers of redis-py and GLIDE on a cluster of several nodes.

Usage: json_documents.py PORT
"""

import asyncio
import json
import sys
from typing import Any

import glide
from glide import glide_json
from redis.cluster import RedisCluster

HOST = "127.0.0.1"
PORT = int(sys.argv[1])
KEYS = [f"player:{index}" for index in range(10)]
INVENTORY: dict[str, Any] = {"id": 2**63 + 1, "gold": 10, "items": [{"name": "épée", "count": 1}]}


def check_redis_py(protocol: int) -> None:
    client: Any = RedisCluster(host=HOST, port=PORT, protocol=protocol, decode_responses=True)
    documents = client.json()
    for key in KEYS:
        assert documents.set(key, "$", INVENTORY)
        assert documents.get(key) == INVENTORY
        assert documents.numincrby(key, "$.items[?(@.name=='épée')].count", 2) == [3]
        assert documents.arrappend(key, "$.items", {"name": "bow"}) == [2]
        assert documents.merge(key, "$", {"gold": None})
        assert documents.mset([(key, "$.id", 1), (f"{{{key}}}:copy", "$", {"id": 2})])
        assert documents.mget([key, f"{{{key}}}:copy"], "$.id") == [[1], [2]]
        assert documents.objkeys(key) == ["id", "items"]
        assert documents.debug("MEMORY", key) > 0


async def check_glide(protocol: glide.ProtocolVersion) -> None:
    client = await glide.GlideClusterClient.create(
        glide.GlideClusterClientConfiguration(
            [glide.NodeAddress(HOST, PORT)], request_timeout=30_000, protocol=protocol
        )
    )
    for key in KEYS:
        assert await glide_json.set(client, key, "$", json.dumps(INVENTORY)) == "OK"
        text = await glide_json.get(client, key)
        assert isinstance(text, bytes) and json.loads(text) == INVENTORY
        assert await glide_json.numincrby(client, key, "$.gold", 5) == b"[15]"
        assert await glide_json.nummultby(client, key, ".gold", 2) == b"30"
        assert await glide_json.type(client, key, "$.items") == [b"array"]
        assert await glide_json.type(client, key, ".id") == b"integer"
        assert await glide_json.set(client, key, "$.online", "false") == "OK"
        assert await glide_json.toggle(client, key, "$.online") == [True]
        assert await glide_json.toggle(client, key, ".online") is False
        assert await glide_json.arrlen(client, key, "$.items") == [1]
        assert await glide_json.debug_fields(client, key) == 7
    assert await glide_json.mget(client, list(KEYS), "$.gold") == [b"[30]"] * len(KEYS)
    await client.close()


check_redis_py(2)
check_redis_py(3)
asyncio.run(check_glide(glide.ProtocolVersion.RESP2))
asyncio.run(check_glide(glide.ProtocolVersion.RESP3))
