"""Bursts of large values, which cause eviction, compaction and compressed appends."""

import asyncio
import pickle
import random
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from history_checker import require
from load_recorder import FILLER
from resp_client import REFUSAL_CODES, ClusterClient, ErrorReply, find_slot

KEY_COUNT = 1500
WRITER_COUNT = 24
BURST_INTERVAL_SECONDS = 15
# The versions that each key may have: the last acknowledged one, and those of unknown outcome.
Versions = dict[int, set[int]]


def create_value(index: int, version: int) -> str:
    length = 300_000 if index % 50 == 0 else 500 + index * 37 % 40_000
    offset = (index * 7919 + version * 104_729) % 60_000
    return f"{version}:{index}:".ljust(length // 2, "_") + FILLER[offset : offset + length // 2]


async def write_bursts(addresses: list[str], stop_event: Event) -> Versions:
    client = ClusterClient(addresses)
    acknowledged: dict[int, int] = {}
    unresolved: Versions = {index: set() for index in range(KEY_COUNT)}

    async def write_keys(indexes: list[int], version: int) -> None:
        for index in indexes:
            key = f"bulk:{index}"
            owner = client.find_endpoints(find_slot(key))[0]
            replies = await client.exchange(owner, [["SET", key, create_value(index, version)]], 1)
            if replies == ["OK"]:
                acknowledged[index] = version
                continue
            is_refused = replies is None or any(
                isinstance(reply, ErrorReply) and reply.code in REFUSAL_CODES for reply in replies
            )
            if not is_refused:
                unresolved[index].add(version)
            await client.reload_slot_map()

    version = 0
    while not stop_event.is_set():
        version += 1
        await client.reload_slot_map()
        indexes = random.sample(range(KEY_COUNT), KEY_COUNT if version == 1 else KEY_COUNT * 2 // 3)
        parts = [indexes[first::WRITER_COUNT] for first in range(WRITER_COUNT)]
        await asyncio.gather(*(write_keys(part, version) for part in parts))
        stop_event.wait(random.uniform(0, BURST_INTERVAL_SECONDS))
    return {index: {acknowledged.get(index, 0)} | unresolved[index] for index in unresolved}


def record_bulk_writes(addresses: list[str], stop_event: Event, path: Path) -> None:
    random.seed(time.time_ns())
    path.write_bytes(pickle.dumps(asyncio.run(write_bursts(addresses, stop_event))))


async def audit_bulk_keys(addresses: list[str], allowed: Versions, name: str) -> Versions:
    """Returns the version that each key has. A missing key has version 0."""
    client, actual = ClusterClient(addresses), {}
    for index, versions in allowed.items():
        value = await client.read_key(["GET", f"bulk:{index}"])
        version = int(value.split(":")[0]) if value else 0
        require(version in versions, f"{name} has a wrong version", index, version, versions)
        require(not value or value == create_value(index, version), f"{name} is damaged", index)
        actual[index] = {version}
    return actual
