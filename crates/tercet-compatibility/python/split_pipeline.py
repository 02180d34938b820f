"""Lets another thread change redis-py's slot map while it routes a pipeline.

Usage: split_pipeline.py STOP_FILE PORT

Increments `order` until STOP_FILE exists, by when its slot must have moved. Then sends one pipeline
on a client that has the old map, and prints 1 if that was applied out of order.
"""

import sys
import threading
import time
from pathlib import Path

import redis

KEY = "{order}split"


class PreemptedKey(str):
    """Runs `thread` when the client computes its slot, as the scheduler could."""

    thread: threading.Thread

    def encode(self, encoding: str = "utf-8", errors: str = "strict") -> bytes:
        if self.thread.ident is None:
            self.thread.start()
            self.thread.join()
        return super().encode(encoding, errors)


def main() -> None:
    stop_file, port = Path(sys.argv[1]), int(sys.argv[2])
    shared_client, other_client = (redis.RedisCluster("127.0.0.1", port) for _ in range(2))
    while not stop_file.exists():
        other_client.incrby("order", 50)
        time.sleep(0.005)
    key = PreemptedKey(KEY)
    key.thread = threading.Thread(target=shared_client.get, args=["order"])
    pipeline = shared_client.pipeline()
    pipeline.incr(KEY)
    pipeline.incr(key)
    replies = pipeline.execute()
    assert sorted(replies) == [1, 2], replies
    print(f"reordered pipelines: {int(replies != [1, 2])}")


if __name__ == "__main__":
    main()
