"""Sends the requests of `ordered_writes/driver.rs`, which defines the protocol, through a library.

Usage: driver.py LIBRARY LISTEN_PORT CLUSTER_PORT
"""

import asyncio
import inspect
import json
import sys
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import glide
import redis.asyncio.cluster
import redis.cluster

HOST = "127.0.0.1"
MAX_WORKER_COUNT = 64
Client = Callable[[str, list[list[str]]], Awaitable[object]]


async def connect_glide(port: int) -> Client:
    configuration = glide.GlideClusterClientConfiguration([glide.NodeAddress(HOST, port)])
    client = await glide.GlideClusterClient.create(configuration)

    async def send_request(api: str, commands: list[list[str]]) -> object:
        if api == "command":
            return [await client.custom_command([*commands[0]])]
        if api == "watch":
            return [await client.watch([commands[0][1]])]
        batch, options = glide.ClusterBatch(is_atomic=api == "transaction"), None
        for command in commands:
            batch.custom_command([*command])
        if api == "conditional":
            route = glide.SlotKeyRoute(glide.SlotType.PRIMARY, commands[1][1])
            options = glide.ClusterBatchOptions(route=route)
        return await client.exec(batch, False, options)

    return send_request


def wrap_redis_py(client: Any) -> Client:
    watching_pipelines: list[Any] = []

    async def call_method(method: Callable[..., Any], *arguments: object, **options: object) -> Any:
        """Calls a method of the synchronous or the asyncio client."""
        is_blocking = isinstance(client, redis.cluster.RedisCluster)
        if is_blocking:
            return await asyncio.to_thread(method, *arguments, **options)
        result = method(*arguments, **options)
        return await result if inspect.isawaitable(result) else result

    async def send_request(api: str, commands: list[list[str]]) -> object:
        if api == "command":
            target = watching_pipelines[0] if watching_pipelines else client
            return [await call_method(target.execute_command, *commands[0])]
        if api == "watch":
            if watching_pipelines:
                await call_method(watching_pipelines.pop().reset)
            pipeline = client.pipeline(transaction=True)
            await call_method(pipeline.watch, commands[0][1])
            watching_pipelines.append(pipeline)
            return ["OK"]
        if watching_pipelines:
            pipeline = watching_pipelines.pop()
            pipeline.multi()
        else:
            pipeline = client.pipeline(transaction=api == "transaction")
        options = {}
        if api == "conditional":
            options["target_nodes"] = client.get_node_from_key(commands[1][1])
        for command in commands:
            pipeline.execute_command(*command, **options)
        try:
            return await call_method(pipeline.execute, raise_on_error=False)
        except redis.WatchError as error:
            # The library raises the same type after a lost connection, with an unknown outcome.
            if "Watched variable changed" in str(error):
                return None
            raise

    return send_request


async def connect_client(library: str, port: int) -> Client:
    if library == "glide":
        return await connect_glide(port)
    if library == "redis-py":
        return wrap_redis_py(await asyncio.to_thread(redis.cluster.RedisCluster, HOST, port))
    return wrap_redis_py(await redis.asyncio.cluster.RedisCluster(HOST, port))


def encode_value(value: object) -> object:
    return (
        value.decode()
        if isinstance(value, bytes)
        else {"error": f"{type(value).__name__}: {value}"}
    )


async def main() -> None:
    library, listen_port, cluster_port = sys.argv[1:]
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(MAX_WORKER_COUNT))
    clients: dict[int, Client] = {}
    connection_lock = asyncio.Lock()

    async def serve_worker(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async for line in reader:
            request = json.loads(line)
            client_id = request["client_id"]
            try:
                async with connection_lock:
                    if client_id not in clients:
                        clients[client_id] = await connect_client(library, int(cluster_port))
                response = await clients[client_id](request["api"], request["commands"])
            except Exception as error:
                response = error
            writer.write(json.dumps(response, default=encode_value).encode() + b"\n")

    await (await asyncio.start_server(serve_worker, HOST, int(listen_port))).serve_forever()


if __name__ == "__main__":
    asyncio.run(main())
