"""Increments a counter with the conditional EXEC of docs/clients.md, until STOP_FILE exists.

Usage: compare_and_set.py STOP_FILE PORT
"""

import contextlib
import sys
from pathlib import Path

from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError

KEY = "{order}:redis-py"


def increment_if_equal(client: RedisCluster, value: int) -> None:
    node = client.get_node_from_key(KEY)
    assert node is not None
    pipeline = client.get_redis_connection(node).pipeline(transaction=False)
    pipeline.execute_command("MULTI")
    pipeline.set(KEY, value + 1)
    pipeline.rpush(f"{KEY}:values", value)
    pipeline.execute_command("EXEC", "IFEQ", KEY, value)
    pipeline.execute()


def main() -> None:
    stop_file, port = sys.argv[1:]
    client = RedisCluster("127.0.0.1", int(port))
    while not Path(stop_file).exists():
        with contextlib.suppress(RedisError, RedisClusterException):
            value = int(client.get(KEY) or 0)
            # Only the first condition can hold.
            for _ in range(5):
                increment_if_equal(client, value)


if __name__ == "__main__":
    main()
