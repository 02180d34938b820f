"""Two models of one slot: one executes commands, and the other applies the change feed."""

import json
import zlib
from typing import Any

from resp_client import Command, Reply

State = dict[str, Any]
Line = dict[str, Any]
MAX_PLAIN_LENGTH = 48


def shorten_value(value: Reply) -> Reply:
    """Replaces each long string by its start, its length and its checksum."""
    if isinstance(value, list):
        return [shorten_value(element) for element in value]
    if isinstance(value, str) and len(value) > MAX_PLAIN_LENGTH:
        return f"{value[:20]}#{len(value)}#{zlib.crc32(value.encode()):x}"
    return value


def normalize_reply(command: Command, reply: Reply) -> Reply:
    if command[0] == "HGETALL" and isinstance(reply, list):
        return shorten_value(str(sorted(zip(reply[::2], reply[1::2], strict=True))))
    if command[0] in ("LRANGE", "ZRANGE") and isinstance(reply, list):
        return shorten_value(str(reply))
    return shorten_value(reply)


def format_json(value: object) -> str:
    return json.dumps(value, separators=(",", ":"))


def execute_command(state: State, command: Command) -> Reply:
    """Returns the normalized reply."""
    name, key, *arguments = command
    if name.startswith("JSON."):
        return shorten_value(execute_json_command(state, name, key, arguments))
    reply = execute_core_command(state, name, key, arguments)
    if state.get(key) in ([], {}):
        del state[key]
    return normalize_reply(command, reply)


def execute_core_command(state: State, name: str, key: str, arguments: list[str]) -> Reply:
    value = state.get(key)
    match name:
        case "GET":
            return value
        case "MGET":
            return [state.get(other) for other in [key, *arguments]]
        case "EXISTS":
            return int(key in state)
        case "SET":
            state[key] = arguments[0]
            return value if "GET" in arguments else "OK"
        case "DEL":
            return int(state.pop(key, None) is not None)
        case "INCR":
            state[key] = str(int(value or 0) + 1)
            return int(state[key])
        case "HSET" | "ZADD":
            members = state.setdefault(key, {})
            old_count, pairs = len(members), zip(arguments[::2], arguments[1::2], strict=True)
            members.update(pairs if name == "HSET" else ((m, int(score)) for score, m in pairs))
            return len(members) - old_count
        case "HDEL" | "ZREM":
            return int((value or {}).pop(arguments[0], None) is not None)
        case "HGET" | "ZSCORE":
            member = (value or {}).get(arguments[0])
            return None if member is None else str(member)
        case "HLEN" | "ZCARD" | "LLEN":
            return len(value or [])
        case "HGETALL":
            return [word for pair in (value or {}).items() for word in pair]
        case "ZRANGE":
            pairs_by_score = sorted((value or {}).items(), key=lambda pair: pair[::-1])
            return [str(word) for pair in pairs_by_score[int(arguments[0]) :] for word in pair]
        case "RPUSH":
            state.setdefault(key, []).extend(arguments)
            return len(state[key])
        case "LPOP":
            return value.pop(0) if value else None
        case "LRANGE":
            return (value or [])[int(arguments[0]) :]
    raise ValueError(f"command {name} is not modelled")


def execute_json_command(state: State, name: str, key: str, arguments: list[str]) -> Reply:
    """A path is `$` or `$.NAME`."""
    document: Any = state.get(key)
    member = arguments[0][2:]
    match name:
        case "JSON.SET" if not member:
            state[key] = json.loads(arguments[1])
            return "OK"
        case "JSON.SET":
            document[member] = json.loads(arguments[1])
            return "OK"
        case "JSON.GET" if document is None:
            return None
        case "JSON.GET" if not member:
            return format_json([document])
        case "JSON.GET":
            return format_json([document[member]] if member in document else [])
        case "JSON.DEL":
            return int(document.pop(member, None) is not None)
        case "JSON.NUMINCRBY":
            document[member] += int(arguments[1])
            return format_json([document[member]])
        case "JSON.ARRAPPEND":
            document[member].append(json.loads(arguments[1]))
            return [len(document[member])]
        case "JSON.ARRPOP":
            return [format_json(document[member].pop(0)) if document[member] else None]
    raise ValueError(f"command {name} is not modelled")


def apply_line(state: State, line: Line) -> None:
    """Follows the table of operations in docs/changes.md."""
    key, value = line["key"], line.get("value")
    target: Any = state.get(key)
    match line["op"], line.get("type"):
        case "clear", _:
            state.clear()
        case "delete", _:
            state.pop(key, None)
        case "put", "string":
            state[key] = shorten_value(value)
        case "put", "ReJSON-RL":
            state[key] = json.loads(line["value"])
        case "put", kind:
            state[key] = [] if kind == "list" else {}
            apply_line(state, line | {"op": "add"})
        case "add", "hash":
            target.update((item["field"], item["value"]) for item in line["value"])
        case "add", "zset":
            target.update((item["member"], int(item["score"])) for item in line["value"])
        case ("add", "list") | ("push", _) if line.get("side", "back") == "back":
            target.extend(value)
        case "pop", _ if line["side"] == "front":
            del target[: line["count"]]
        case "remove", _:
            for member in line["members"]:
                target.pop(member, None)
        case "set_json", _ if line["path"]:
            target[line["path"][0]] = json.loads(line["value"])
        case "set_json", _:
            state[key] = json.loads(line["value"])
        case "remove_json", _:
            del target[line["path"][0]]
        case "splice_json", _:
            elements, offset = target[line["path"][0]], line["offset"]
            elements[offset : offset + line["count"]] = json.loads(line["value"])
        case "set_deadline", _:
            pass
        case _:
            raise ValueError(f"line {line} is not modelled")
