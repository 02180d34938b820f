"""Sends random pipelines to owners, replicas and former owners, and records the replies."""

import asyncio
import collections
import copy
import itertools
import math
import pickle
import random
import time
from dataclasses import dataclass
from multiprocessing.synchronize import Event
from pathlib import Path

from resp_client import REFUSAL_CODES, ClusterClient, Command, ErrorReply, Reply, find_slot
from slot_model import format_json, normalize_reply, shorten_value

TAGS = [f"g:{{{index}}}" for index in range(48)]
# These have a hash and a sorted set of over 1 MiB.
LARGE_TAGS = TAGS[:3]
STRING_COUNT = 150
MEMBER_COUNT = 12
FILLER = "".join(random.Random(0).choices("0123456789abcdef", k=1 << 16)) * 50
SCRIPT = """
local replies, index = {}, 1
while index <= #ARGV do
  local last = index + tonumber(ARGV[index])
  replies[#replies + 1] = redis.call(unpack(ARGV, index + 1, last))
  index = last + 1
end
return replies"""


@dataclass(slots=True)
class Operation:
    tag: str
    # "direct", "multi" or "script".
    method: str
    commands: list[Command]
    # 0 for a read. A write stores its ID, by which the change feed identifies it.
    write_id: int = 0
    # The value that the key `last` must have, for a conditional EXEC.
    condition: str | None = None
    # "owner", "replica", "former owner", "standby", or the name of an audit.
    source: str = "owner"
    # The operations of a pipeline share `start_time`, and are in the order of `index`.
    start_time: float = 0
    end_time: float = math.inf
    index: int = 0
    # "success", "condition false", "not executed", "unknown", "no reply", "invalid" or a code.
    outcome: str = "no reply"
    replies: Reply = None

    def encode_requests(self) -> list[Command]:
        if self.method == "direct":
            return self.commands
        if self.method == "multi":
            condition = ["IFEQ", f"{self.tag}last", self.condition] if self.condition else []
            return [["MULTI"], *self.commands, ["EXEC", *condition]]
        keys = [command[1] for command in self.commands]
        words = [word for command in self.commands for word in [str(len(command)), *command]]
        return [["EVAL" if self.write_id else "EVAL_RO", SCRIPT, str(len(keys)), *keys, *words]]

    def set_outcome(self, replies: list[Reply], end_time: float) -> None:
        self.end_time, last_reply = end_time, replies[-1]
        if isinstance(last_reply, ErrorReply):
            code = last_reply.code
            if code == "UNKNOWNOUTCOME":
                is_refused = "was not executed" in last_reply.message
                self.outcome = "not executed" if is_refused else "unknown"
            elif code in (*REFUSAL_CODES, "EXECABORT", "OOM"):
                self.outcome = code
            else:
                self.outcome, self.replies = "invalid", replies
        elif last_reply is None and self.condition:
            self.outcome = "condition false"
        else:
            results = replies if self.method == "direct" else last_reply
            self.outcome = "success"
            self.replies = [
                normalize_reply(*pair) for pair in zip(self.commands, results, strict=True)
            ]


def format_id(write_id: int) -> str:
    return f"w{write_id}w"


def create_setup(tag: str, write_id: int) -> Operation:
    document = {"ids": [], "sum": 0} | {
        f"pad{index}": FILLER[:40] for index in range(write_id % 60)
    }
    commands: list[Command] = [["JSON.SET", f"{tag}j", "$", format_json(document)]]
    if tag in LARGE_TAGS:
        members = [f"{index:_<48}" for index in range(25_000)]
        commands.append(["HSET", f"{tag}h", *(word for name in members for word in (name, "0"))])
        commands.append(["ZADD", f"{tag}z", *(word for name in members for word in ("0", name))])
    marker = ["SET", f"{tag}last", format_id(write_id)]
    return Operation(tag, "multi", [*commands, marker], write_id)


def list_audit_commands(tag: str) -> list[Command]:
    return [
        ["MGET", *(f"{tag}s{index}" for index in range(STRING_COUNT)), f"{tag}last", f"{tag}n"],
        ["HGETALL", f"{tag}h"],
        ["ZRANGE", f"{tag}z", "0", "-1", "WITHSCORES"],
        ["LRANGE", f"{tag}l", "0", "-1"],
        ["JSON.GET", f"{tag}j", "$"],
    ]


class Workload:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.write_ids = itertools.count((seed % 100 + 1) * 10**8)
        self.last_values: dict[str, str] = {}

    def choose_keys(self, tag: str) -> tuple[str, str]:
        """Most strings are cold, so that they are evicted and no follower holds them."""
        index = self.random.randrange(self.random.choice([2, 2, 12, STRING_COUNT]))
        return f"{tag}s{index}", f"m{self.random.randrange(MEMBER_COUNT)}"

    def create_identified_write(self, tag: str, write_id: int) -> Command:
        (string, member), text = self.choose_keys(tag), format_id(write_id)
        weights = [3000, 3000, 2000, 2, 0.2]
        length = self.random.choices([0, 200, 2000, 200_000, 2_500_000], weights)[0]
        offset = write_id % 9973
        value = text + FILLER[offset : offset + length]
        return self.random.choice(
            [
                ["SET", string, value],
                ["SET", string, value, "GET"],
                ["SET", string, value, "EX", "90000"],
                ["HSET", f"{tag}h", member, text],
                ["ZADD", f"{tag}z", str(write_id), member],
                ["RPUSH", f"{tag}l", text],
                ["JSON.SET", f"{tag}j", f"$.{member}", format_json(text)],
                ["JSON.ARRAPPEND", f"{tag}j", "$.ids", format_json(text)],
            ]
        )

    def create_other_write(self, tag: str) -> Command:
        string, member = self.choose_keys(tag)
        return self.random.choice(
            [
                ["INCR", f"{tag}n"],
                ["DEL", string],
                ["HDEL", f"{tag}h", member],
                ["ZREM", f"{tag}z", member],
                ["LPOP", f"{tag}l"],
                ["JSON.NUMINCRBY", f"{tag}j", "$.sum", "3"],
                ["JSON.ARRPOP", f"{tag}j", "$.ids", "0"],
                ["JSON.DEL", f"{tag}j", f"$.{member}"],
            ]
        )

    def create_read_command(self, tag: str) -> Command:
        string, member = self.choose_keys(tag)
        commands: list[Command] = [
            ["GET", string],
            ["GET", string],
            ["GET", f"{tag}last"],
            ["EXISTS", string],
            ["MGET", string, f"{tag}n", f"{tag}last"],
            ["HGET", f"{tag}h", member],
            ["HLEN", f"{tag}h"],
            ["ZSCORE", f"{tag}z", member],
            ["ZCARD", f"{tag}z"],
            ["LLEN", f"{tag}l"],
            ["LRANGE", f"{tag}l", "-2", "-1"],
            ["JSON.GET", f"{tag}j", f"$.{member}"],
            ["JSON.GET", f"{tag}j", "$.sum"],
        ]
        if tag not in LARGE_TAGS:
            commands += [["HGETALL", f"{tag}h"], ["ZRANGE", f"{tag}z", "-3", "-1", "WITHSCORES"]]
        return self.random.choice(commands)

    def create_read(self, tag: str) -> Operation:
        method = self.random.choices(["direct", "multi", "script"], [6, 1, 1])[0]
        count = 1 if method == "direct" else 3
        return Operation(tag, method, [self.create_read_command(tag) for _ in range(count)])

    def create_write(self, tag: str) -> Operation:
        write_id = next(self.write_ids)
        method = self.random.choices(["direct", "multi", "script"], [3, 2, 1])[0]
        operation = Operation(tag, method, [self.create_identified_write(tag, write_id)], write_id)
        if method != "direct":
            operation.commands += [self.create_other_write(tag) for _ in range(3)]
            operation.commands.append(self.create_read_command(tag))
            self.random.shuffle(operation.commands)
            operation.commands.append(["SET", f"{tag}last", format_id(write_id)])
        if method == "multi" and self.random.random() < 0.4:
            operation.condition = self.last_values.get(tag)
        return operation


async def send_pipeline(
    client: ClusterClient,
    address: str,
    operations: list[Operation],
    timeout_seconds: float,
    history: list[Operation],
) -> None:
    requests = [operation.encode_requests() for operation in operations]
    start_time = time.monotonic()
    replies = await client.exchange(address, list(itertools.chain(*requests)), timeout_seconds)
    end_time = time.monotonic()
    if replies is None:
        return
    for index, (operation, commands) in enumerate(zip(operations, requests, strict=True)):
        operation.start_time, operation.index = start_time, index
        if len(replies) >= len(commands):
            operation.set_outcome(replies[: len(commands)], end_time)
        replies = replies[len(commands) :]
        operation.commands = [
            [shorten_value(word) for word in command] if command[0] == "SET" else command
            for command in operation.commands
        ]
        history.append(operation)


class Recorder:
    """An open loop, so that a paused node gets requests after it has lost its slots."""

    MAX_PENDING_COUNT = 12
    OVERFLOW_INTERVAL_SECONDS = 0.1

    def __init__(self, addresses: list[str], seed: int) -> None:
        self.client, self.workload = ClusterClient(addresses), Workload(seed)
        self.history: list[Operation] = []
        self.former_clients: collections.deque[ClusterClient] = collections.deque(maxlen=160)
        self.pending_counts: collections.Counter[str] = collections.Counter()
        self.overflow_times: dict[str, float] = {}

    async def reload_slot_maps(self) -> None:
        while True:
            await self.client.reload_slot_map()
            self.former_clients.append(copy.copy(self.client))
            await asyncio.sleep(0.1)

    def admit_request(self, address: str) -> bool:
        if self.pending_counts[address] >= self.MAX_PENDING_COUNT:
            now = time.monotonic()
            if now < self.overflow_times.get(address, 0) + self.OVERFLOW_INTERVAL_SECONDS:
                return False
            self.overflow_times[address] = now
        return True

    async def send_counted_pipeline(
        self, address: str, operations: list[Operation], timeout_seconds: float
    ) -> None:
        self.pending_counts[address] += 1
        await send_pipeline(self.client, address, operations, timeout_seconds, self.history)
        self.pending_counts[address] -= 1

    async def send_random_pipeline(self) -> None:
        generator, workload = self.workload.random, self.workload
        # A quarter of the load is on two slots, so that reads meet uncommitted writes.
        tag = generator.choice(TAGS[2:4] if generator.random() < 0.25 else TAGS)
        is_outdated = generator.random() < 0.2
        map_client = generator.choice(self.former_clients) if is_outdated else self.client
        endpoints = map_client.find_endpoints(find_slot(tag))
        is_replica = generator.random() < 0.4 and len(endpoints) > 1
        address = generator.choice(endpoints[1:]) if is_replica else endpoints[0]
        if not self.admit_request(address):
            return
        write_share = generator.choice([0, 0, 0, 0.3] if is_replica else [0, 0.5, 1])
        operations = [
            workload.create_write(tag)
            if generator.random() < write_share
            else workload.create_read(tag)
            for _ in range(generator.choice([1, 1, 2, 5]))
        ]
        is_owner = address == self.client.find_endpoints(find_slot(tag))[0]
        for operation in operations:
            operation.source = "replica" if is_replica else "owner" if is_owner else "former owner"
        await self.send_counted_pipeline(address, operations, generator.choice([0.5, 20]))
        for operation in operations:
            if operation.write_id and operation.method != "direct" and operation.replies:
                workload.last_values[tag] = format_id(operation.write_id)
        if operations[-1].write_id and operations[-1].outcome == "success":
            await self.read_written_key(operations[-1])

    async def read_written_key(self, write: Operation) -> None:
        """Reads at once at another endpoint, which makes a short lag visible."""
        name, key, *arguments = write.commands[-1]
        command = {
            "SET": ["GET", key],
            "HSET": ["HGET", key, arguments[0]],
            "ZADD": ["ZSCORE", key, arguments[-1]],
            "RPUSH": ["LRANGE", key, "-2", "-1"],
        }.get(name, ["JSON.GET", key, arguments[0]])
        generator = self.workload.random
        map_client = generator.choice([self.client, generator.choice(self.former_clients)])
        address = generator.choice(map_client.find_endpoints(find_slot(key)))
        is_primary = address in map_client.find_endpoints(find_slot(key))[:1]
        read = Operation(
            write.tag, "direct", [command], source="owner" if is_primary else "replica"
        )
        if self.admit_request(address):
            await self.send_counted_pipeline(address, [read], 20)

    async def read_standby(self, client: ClusterClient, stop_event: Event) -> None:
        """Sends one read at a time, so that their order is known."""
        while not stop_event.is_set():
            operation = self.workload.create_read(self.workload.random.choice(TAGS))
            operation.source = "standby"
            address = client.find_endpoints(find_slot(operation.tag))[0]
            await send_pipeline(client, address, [operation], 2, self.history)
            if operation.outcome != "success":
                await client.reload_slot_map()
            await asyncio.sleep(0.005)

    async def run(self, standby_addresses: list[str], stop_event: Event) -> None:
        await self.client.reload_slot_map()
        self.former_clients.append(copy.copy(self.client))
        map_task = asyncio.create_task(self.reload_slot_maps())
        async with asyncio.TaskGroup() as tasks:
            if standby_addresses:
                tasks.create_task(self.read_standby(ClusterClient(standby_addresses), stop_event))
            while not stop_event.is_set():
                for _ in range(2):
                    tasks.create_task(self.send_random_pipeline())
                await asyncio.sleep(0.002)
        map_task.cancel()


def record_load(
    addresses: list[str], standby_addresses: list[str], seed: int, stop_event: Event, path: Path
) -> None:
    recorder = Recorder(addresses, seed)
    asyncio.run(recorder.run(standby_addresses, stop_event))
    path.write_bytes(pickle.dumps(recorder.history))
