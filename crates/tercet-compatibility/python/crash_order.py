"""Sends GLIDE batches until STOP_FILE exists, and prints how many were applied out of order.

Usage: crash_order.py STOP_FILE PORT
"""

import asyncio
import contextlib
import sys
from pathlib import Path

import glide

BATCH_LENGTH = 50


async def main() -> None:
    stop_file, port = sys.argv[1:]
    addresses = [glide.NodeAddress("127.0.0.1", int(port))]
    client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(addresses))
    reordered_count = 0
    while not Path(stop_file).exists():
        batch = glide.ClusterBatch(is_atomic=False)
        for _ in range(BATCH_LENGTH):
            batch.incr("order")
        with contextlib.suppress(glide.RequestError):
            replies = await client.exec(batch, raise_on_error=False) or []
            values = [reply for reply in replies if isinstance(reply, int)]
            reordered_count += values != sorted(values)
        await asyncio.sleep(0.005)
    print(f"reordered batches: {reordered_count}")


if __name__ == "__main__":
    asyncio.run(main())
