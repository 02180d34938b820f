"""Scans and reads with one GLIDE client, and prints whether it has stopped sending requests.

Usage: concurrent_scan.py STOP_FILE PORT
It runs until STOP_FILE exists.
"""

import asyncio
import itertools
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path

import glide

READER_COUNT = 8
SCANNER_COUNT = 4
PROBE_TIMEOUT_SECONDS = 5


async def repeat_call(call: Callable[[int], Awaitable[object]]) -> None:
    for index in itertools.count():
        try:
            await call(index)
        except glide.GlideError:
            await asyncio.sleep(0.01)


async def wait_for_reply(client: glide.GlideClusterClient) -> None:
    while True:
        try:
            await client.get("probe")
            return
        except glide.GlideError:
            await asyncio.sleep(0.01)


async def main() -> None:
    stop_file, port = Path(sys.argv[1]), int(sys.argv[2])
    addresses = [glide.NodeAddress("127.0.0.1", port)]
    client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(addresses))

    async def scan_keys(_index: int) -> None:
        cursor = glide.ClusterScanCursor()
        while not cursor.is_finished():
            next_cursor, _keys = await client.scan(cursor)
            assert isinstance(next_cursor, glide.ClusterScanCursor)
            cursor = next_cursor

    def read_key(index: int) -> Awaitable[object]:
        return client.get(str(index))

    calls = [scan_keys] * SCANNER_COUNT + [read_key] * READER_COUNT
    tasks = [asyncio.create_task(repeat_call(call)) for call in calls]
    await wait_for_reply(client)
    print("started", flush=True)
    while not stop_file.exists():
        await asyncio.sleep(0.01)
    probe = asyncio.create_task(wait_for_reply(client))
    await asyncio.wait([probe], timeout=PROBE_TIMEOUT_SECONDS)
    assert not any(task.done() for task in tasks)
    print(f"hangs: {not probe.done()}", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
