"""Checks one slot's history, with the change feed as the order of its writes.

If that order explains every reply in real time, the history is linearizable and the feed is exact.
A wrong feed therefore cannot hide a wrong reply; it can only cause a violation.
"""

import bisect
import collections
import copy
import heapq
import itertools
import json
import math
import re
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace

from load_recorder import Operation
from resp_client import REFUSAL_CODES
from slot_model import Line, State, apply_line, execute_command, shorten_value

Transaction = list[Line]
Interval = tuple[float, float]
ID_PATTERN = re.compile(r"w(\d+)w")
LIVE_SOURCES = ("owner", "replica", "former owner")
MAX_GAP_SECONDS = 10


class Violation(Exception):
    pass


def require(condition: object, kind: str, *details: object) -> None:
    if not condition:
        raise Violation(f"{kind}: " + "; ".join(str(detail)[:700] for detail in details))


def parse_feed(texts: Iterable[str]) -> dict[int, list[Transaction]]:
    """Follows the consumer's rules in docs/changes.md, and compares repeated transactions."""
    transactions: dict[int, dict[int, Transaction]] = collections.defaultdict(dict)
    last_lsns: dict[int, int] = {}
    lines: Transaction = []
    for text in texts:
        if text.rstrip().endswith('{"op":"resume"}') or not text.endswith("\n"):
            lines = []
            continue
        line = json.loads(text)
        line.pop("time")
        if line.get("type") == "string":
            line["value"] = shorten_value(line["value"])
        lines = [line] if line["index"] == 0 else [*lines, line]
        require(line["index"] == len(lines) - 1, "feed lacks a line", line)
        if not line["end"] or line["op"] == "clear":
            continue
        slot, lsn = line["slot"], line["lsn"]
        if lsn > last_lsns.get(slot, -1):
            last_lsns[slot], transactions[slot][lsn] = lsn, lines
        require(transactions[slot].get(lsn) == lines, "feed repeats other lines", lines)
    return {slot: list(by_lsn.values()) for slot, by_lsn in transactions.items()}


def find_write_id(transaction: Transaction) -> int:
    line = next((line for line in transaction if line["key"].endswith("}last")), transaction[0])
    if line.get("type") == "zset":
        return int(line["value"][0]["score"])
    match = ID_PATTERN.search(str(line.get("value")))
    require(match, "feed has a change that nobody sent", transaction)
    return int(match[1]) if match else 0


@dataclass
class SlotHistory:
    operations: list[Operation]
    transactions: list[Transaction]
    # In these intervals no write needs to succeed, and in `quorum_losses` none may.
    outages: list[Interval]
    quorum_losses: list[Interval]
    load_interval: Interval


def order_writes(history: SlotHistory) -> list[Operation]:
    writes = {op.write_id: op for op in history.operations if op.write_id}
    write_ids = [find_write_id(transaction) for transaction in history.transactions]
    repeated_ids = [key for key, count in collections.Counter(write_ids).items() if count > 1]
    require(not repeated_ids, "write applied twice", repeated_ids)
    require(writes.keys() >= set(write_ids), "feed has a change that nobody sent")
    ordered = [writes.pop(write_id) for write_id in write_ids]
    for write in ordered:
        require(write.outcome in ("success", "unknown", "no reply"), "refused write applied", write)
    for write in writes.values():
        require(write.outcome != "success", "acknowledged write lost", write)
    return ordered


def matches_state(read: Operation, state: State) -> bool:
    if read.outcome == "condition false":
        return state.get(f"{read.tag}last") != read.condition
    return bool([execute_command(state, command) for command in read.commands] == read.replies)


def replay_writes(writes: list[Operation], transactions: list[Transaction]) -> Iterator[State]:
    """Yields the state after each number of writes, from 0 on."""
    state: State = {}
    feed_state: State = {}
    yield state
    for write, transaction in zip(writes, transactions, strict=True):
        condition = write.condition
        require(condition in (None, state.get(f"{write.tag}last")), "condition ignored", write)
        expected = [execute_command(state, command) for command in write.commands]
        require(write.replies in (None, expected), "wrong reply to a write", write, expected)
        for line in transaction:
            apply_line(feed_state, line)
        for key in {line["key"] for line in transaction} | {c[1] for c in write.commands}:
            require(feed_state.get(key) == state.get(key), "feed differs", write, transaction)
        yield state


def check_history(history: SlotHistory) -> State:
    """Returns the final state."""
    for operation in history.operations:
        require(operation.outcome != "invalid", "unexpected error", operation.replies, operation)
    writes = order_writes(history)
    reads = [
        op
        for op in history.operations
        if op.outcome == "condition false" or (op.outcome == "success" and not op.write_id)
    ]
    reads.sort(key=lambda read: read.start_time)
    live_reads = [read for read in reads if read.source in LIVE_SOURCES]
    standby_reads = collections.deque(read for read in reads if read.source == "standby")

    # A state is visible at most from the start of its writes until the end of any later write.
    start_times = [0, *itertools.accumulate((write.start_time for write in writes), max)]
    end_times = [*itertools.accumulate((write.end_time for write in writes[::-1]), min)][::-1]
    pending_reads = collections.deque(live_reads)
    open_reads: list[Operation] = []
    versions = {id(write): [version] for version, write in enumerate(writes, 1)}
    state: State = {}
    for version, state in enumerate(replay_writes(writes, history.transactions)):
        end_time = end_times[version] if version < len(writes) else math.inf
        while pending_reads and pending_reads[0].start_time <= end_time:
            open_reads.append(pending_reads.popleft())
        open_reads = [read for read in open_reads if read.end_time >= start_times[version]]
        for read in open_reads:
            if matches_state(read, state):
                versions.setdefault(id(read), []).append(version)
        while standby_reads and matches_state(standby_reads[0], state):
            read = standby_reads.popleft()
            require(read.end_time >= start_times[version], "standby shows no past state", read)
    require(not standby_reads, "standby shows no past state", *list(standby_reads)[:1])
    for read in reads:
        if read.source not in (*LIVE_SOURCES, "standby"):
            require(matches_state(read, state), "audit differs", read.source, read.commands[0][:2])
    check_real_time(writes + live_reads, versions)
    check_pipelines(history.operations, writes)
    check_availability(history, writes)
    return state


def check_real_time(operations: list[Operation], versions: dict[int, list[int]]) -> None:
    """Gives each operation its earliest possible version, which constrains the later ones least."""
    completions: list[tuple[float, int]] = []
    floor, pipeline_floor, pipeline_start_time = 0, 0, 0.0
    for operation in sorted(operations, key=lambda op: (op.start_time, op.index)):
        while completions and completions[0][0] < operation.start_time:
            floor = max(floor, heapq.heappop(completions)[1])
        if operation.start_time != pipeline_start_time:
            pipeline_floor, pipeline_start_time = 0, operation.start_time
        is_write = operation.write_id != 0 and operation.outcome != "condition false"
        candidates = versions.get(id(operation), [])
        for bound, kind in [(floor, "not linearizable"), (max(floor, pipeline_floor), "reordered")]:
            index = bisect.bisect_left(candidates, bound + is_write)
            require(index < len(candidates), kind, operation, f"versions {candidates} < {bound}")
        pipeline_floor = candidates[index]
        heapq.heappush(completions, (operation.end_time, pipeline_floor))


def check_pipelines(operations: list[Operation], writes: list[Operation]) -> None:
    refusal_indexes: dict[float, int] = {}
    for operation in operations:
        if operation.outcome in REFUSAL_CODES:
            refusal_indexes.setdefault(operation.start_time, operation.index)
    for write in writes:
        is_first = write.index < refusal_indexes.get(write.start_time, math.inf)
        require(is_first, "write overtook a refused command", write)


def find_longest_gap(history: SlotHistory) -> Interval:
    """The longest time without an acknowledged write, outside the outages, and its start."""
    first_time, last_time = history.load_interval
    times = [op.end_time for op in history.operations if op.write_id and op.outcome == "success"]
    times = sorted([first_time, last_time, *(t for t in times if first_time < t < last_time)])
    gaps = []
    for start, end in itertools.pairwise(times):
        overlaps = [
            (first, last) for first, last in history.outages if first < end and last > start
        ]
        gaps.append((end - max([start, *(last for _, last in overlaps)]), start))
        gaps.append((min([end, *(first for first, _ in overlaps)]) - start, start))
    return max(gaps)


def check_availability(history: SlotHistory, writes: list[Operation]) -> None:
    gap_seconds, start_time = find_longest_gap(history)
    require(gap_seconds < MAX_GAP_SECONDS, "unavailable", f"{gap_seconds:.1f} s from {start_time}")
    for write, (start, end) in itertools.product(writes, history.quorum_losses):
        is_inside = start < write.start_time and write.end_time < end
        require(write.outcome != "success" or not is_inside, "write without a quorum", write)


def check_planted_violations(history: SlotHistory) -> int:
    """Changes a valid history in each way that the checker must reject. Returns their number."""
    writes = order_writes(history)
    middle = next(
        index
        for index in range(len(writes) // 2, len(writes) - 1)
        if writes[index].outcome == writes[index + 1].outcome == "success"
        and writes[index].end_time < writes[index + 1].start_time
        and writes[index].method == "multi"
    )
    write, last_key = writes[middle], f"{writes[0].tag}last"
    value = write.commands[-1][2]
    old_value = next(op for op in writes[:middle][::-1] if op.method != "direct").commands[-1][2]

    def create_read(time: float, reply: str, source: str = "replica") -> Operation:
        read = Operation(write.tag, "direct", [["GET", last_key]], source=source, replies=[reply])
        return replace(read, start_time=time, end_time=time + 1e-9, outcome="success")

    def change_write(changed: SlotHistory, replacement: Operation) -> None:
        changed.operations = [replacement if op is write else op for op in changed.operations]

    def add_inversion(changed: SlotHistory) -> None:
        changed.operations.append(create_read(write.start_time + 1e-8, value))
        changed.operations.append(create_read(write.start_time + 1e-7, old_value))

    def drop_change(changed: SlotHistory) -> None:
        changed.transactions[middle] = [
            line | {"index": 0} for line in changed.transactions[middle] if line["key"] == last_key
        ]

    start, end, load_end = write.start_time, write.end_time, history.load_interval[1]
    refusal = Operation(write.tag, "direct", [], start_time=start, index=-1, outcome="MOVED")
    later_read = replace(create_read(start, old_value), index=99, end_time=end)
    mutations: list[tuple[str, Callable[[SlotHistory], object]]] = [
        ("not linearizable", lambda h: h.operations.append(create_read(end + 1e-8, old_value))),
        ("not linearizable", lambda h: h.operations.append(create_read(start - 1e-8, value))),
        ("not linearizable", lambda h: h.operations.append(create_read(start, "w1w"))),
        ("not linearizable", add_inversion),
        ("reordered", lambda h: h.operations.append(later_read)),
        ("acknowledged write lost", lambda h: h.transactions.pop(middle)),
        ("write applied twice", lambda h: h.transactions.append(h.transactions[middle])),
        ("feed differs", drop_change),
        ("refused write applied", lambda h: change_write(h, replace(write, outcome="TRYAGAIN"))),
        ("condition ignored", lambda h: change_write(h, replace(write, condition=value))),
        ("wrong reply", lambda h: change_write(h, replace(write, replies=write.replies[1:]))),
        ("write overtook", lambda h: h.operations.insert(0, refusal)),
        ("standby", lambda h: h.operations.append(create_read(load_end, old_value, "standby"))),
        ("audit differs", lambda h: h.operations.append(create_read(load_end, value, "restore"))),
        ("write without a quorum", lambda h: h.quorum_losses.append((start - 1e-6, end + 1e-6))),
        ("unavailable", lambda h: setattr(h, "load_interval", (load_end, load_end + 3600))),
    ]
    for expected, mutate in mutations:
        changed = SlotHistory(*(copy.copy(field) for field in vars(history).values()))
        mutate(changed)
        try:
            check_history(changed)
            actual = "no violation"
        except Violation as violation:
            actual = str(violation)
        require(actual.startswith(expected), f"planted {expected!r} is not detected", actual)
    return len(mutations)
