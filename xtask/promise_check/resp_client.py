"""A RESP2 client that never sends a request twice."""

import asyncio
import binascii
import random
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

Reply = Any
Command = Sequence[str]
REFUSAL_CODES = ("MOVED", "TRYAGAIN", "CLUSTERDOWN")


@dataclass(frozen=True)
class ErrorReply:
    message: str

    @property
    def code(self) -> str:
        return self.message.split(" ", 1)[0]


def find_slot(key: str) -> int:
    tag = key.partition("{")[2].partition("}")[0] or key
    return binascii.crc_hqx(tag.encode(), 0) % 16384


def encode_commands(commands: Sequence[Command]) -> bytes:
    """All arguments are ASCII."""
    return "".join(
        f"*{len(command)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in command)
        for command in commands
    ).encode()


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    async def read_reply(self) -> Reply:
        line = await self.reader.readuntil(b"\r\n")
        kind, text = line[:1], line[1:-2].decode()
        if kind in b"+-":
            return text if kind == b"+" else ErrorReply(text)
        number = int(text)
        if kind == b":":
            return number
        if number < 0:
            return None
        if kind == b"$":
            return (await self.reader.readexactly(number + 2))[:-2].decode("latin-1")
        return [await self.read_reply() for _ in range(number)]


class ConnectionPool:
    def __init__(self) -> None:
        self.idle_connections: dict[str, list[Connection]] = {}

    async def exchange(
        self, address: str, commands: Sequence[Command], timeout_seconds: float
    ) -> list[Reply] | None:
        """Returns `None` if nothing was sent, and fewer replies after a timeout or an error."""
        idle_connections = self.idle_connections.setdefault(address, [])
        replies: list[Reply] | None = None
        connection = None
        try:
            async with asyncio.timeout(timeout_seconds):
                while idle_connections and idle_connections[-1].reader.at_eof():
                    idle_connections.pop().writer.close()
                if idle_connections:
                    connection = idle_connections.pop()
                else:
                    host, port = address.rsplit(":", 1)
                    connection = Connection(*await asyncio.open_connection(host, int(port)))
                replies = []
                connection.writer.write(encode_commands(commands))
                for _ in commands:
                    replies.append(await connection.read_reply())
            idle_connections.append(connection)
        except (OSError, EOFError):
            if connection:
                connection.writer.close()
        return replies


class ClusterClient(ConnectionPool):
    def __init__(self, addresses: list[str]) -> None:
        super().__init__()
        self.addresses = addresses
        # The last slot of each range, with its owner followed by its replicas.
        self.slot_map: list[tuple[int, list[str]]] = [(16383, addresses[:1])]

    async def reload_slot_map(self) -> None:
        replies = await self.exchange(random.choice(self.addresses), [["CLUSTER", "SLOTS"]], 0.3)
        if replies and isinstance(replies[0], list) and replies[0]:
            self.slot_map = sorted(
                (last_slot, [f"{host}:{port}" for host, port, *_ in endpoints])
                for _, last_slot, *endpoints in replies[0]
            )

    def find_endpoints(self, slot: int) -> list[str]:
        entries = (endpoints for last_slot, endpoints in self.slot_map if slot <= last_slot)
        return next(entries, self.addresses)

    async def read_key(self, command: Command) -> Reply:
        """Repeats a read, whose key is its first argument, until it gets no error."""
        deadline = time.monotonic() + 60
        while True:
            owner = self.find_endpoints(find_slot(command[1]))[0]
            replies = await self.exchange(owner, [command], 10)
            if replies and not isinstance(replies[0], ErrorReply):
                return replies[0]
            if time.monotonic() > deadline:
                raise TimeoutError(f"{command} still gets {replies} after 60 s")
            await asyncio.sleep(0.02)
            await self.reload_slot_map()
