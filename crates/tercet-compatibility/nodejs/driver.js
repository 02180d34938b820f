// Sends the requests of `ordered_writes/driver.rs`, which defines the protocol, through a library.
//
// Usage: driver.js LIBRARY LISTEN_PORT CLUSTER_PORT

import { createServer } from "node:net";
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
import { Cluster as Cluster5 } from "ioredis5";
import { MultiErrorReply, WatchError, createCluster } from "redis";

/** @typedef {Record<string, (commands: string[][]) => Promise<unknown[] | null>>} Client */

const [library, listenPort, clusterPort] = process.argv.slice(2);
const address = { host: "127.0.0.1", port: Number(clusterPort) };

/** @type {(client: Cluster) => Client} */
function wrapIoredis(client) {
  client.on("error", () => {});
  /** @type {(batch: import("ioredis").ChainableCommander) => Promise<unknown[] | null>} */
  const execute = async (batch) =>
    (await batch.exec())?.map(([error, reply]) => error ?? reply) ?? null;
  /** @type {(commands: string[][]) => string[][]} */
  const lowerNames = (commands) => commands.map(([name, ...rest]) => [name.toLowerCase(), ...rest]);
  return {
    command: async ([[name, ...rest]]) => [await client.call(name.toLowerCase(), rest)],
    pipeline: (commands) => execute(client.pipeline(lowerNames(commands))),
    transaction: (commands) => execute(client.multi(lowerNames(commands))),
    watch: async ([[, key]]) => [await client.watch(key)],
    async conditional(commands) {
      const batch = client.pipeline();
      for (const [name, ...rest] of commands) batch.call(name, rest);
      return execute(batch);
    },
  };
}

/** @type {() => Promise<Client>} */
async function connectNodeRedis() {
  const client = createCluster({ rootNodes: [{ socket: address }] }).on("error", () => {});
  await client.connect();
  /** @type {Awaited<ReturnType<typeof client.getNodeClientForKey>> | undefined} */
  let watchingNode;
  /** @type {(commands: string[][], key: string) => ReturnType<typeof client.multi>} */
  const buildBatch = (commands, key) =>
    commands.reduce((batch, command) => batch.addCommand(key, false, command), client.multi());
  return {
    command: async ([command]) => [
      await (watchingNode?.sendCommand(command) ?? client.sendCommand(command[1], false, command)),
    ],
    pipeline: (commands) => buildBatch(commands, commands[0][1]).execAsPipeline(),
    async transaction(commands) {
      const batch = watchingNode?.multi();
      watchingNode = undefined;
      commands.forEach((command) => batch?.addCommand(command));
      try {
        return await (batch ?? buildBatch(commands, commands[0][1])).exec();
      } catch (error) {
        if (error instanceof MultiErrorReply) return error.replies;
        if (error instanceof WatchError && error.message.includes("changed")) return null;
        throw error;
      }
    },
    // The library offers WATCH only on the connection to one node.
    async watch([[, key]]) {
      watchingNode = undefined;
      await client.get(key);
      const node = await client.getNodeClientForKey(key);
      const reply = await node.watch(key);
      watchingNode = node;
      return [reply];
    },
    conditional: (commands) => buildBatch(commands, commands[1][1]).execAsPipeline(),
  };
}

/** @type {Record<string, () => Promise<Client>>} */
const connectors = {
  "ioredis-5": async () => wrapIoredis(/** @type {any} */ (new Cluster5([address]))),
  "ioredis-6": async () => wrapIoredis(new Cluster([address])),
  "node-redis": connectNodeRedis,
};
/** @type {Map<number, Promise<Client>>} */
const clients = new Map();

/** @type {(request: {client_id: number, api: string, commands: string[][]}) => Promise<unknown>} */
async function sendRequest({ client_id, api, commands }) {
  const client = clients.get(client_id) ?? connectors[library]();
  clients.set(client_id, client);
  return (await client)[api](commands);
}

/** @type {(key: string, value: unknown) => unknown} */
const encodeError = (_, value) => (value instanceof Error ? { error: value.message } : value);

createServer({ noDelay: true }, async (socket) => {
  let previousResponse = Promise.resolve(true);
  for await (const line of createInterface(socket)) {
    const response = sendRequest(JSON.parse(line)).catch((error) => error);
    previousResponse = previousResponse.then(async () =>
      socket.write(JSON.stringify(await response, encodeError) + "\n"),
    );
  }
}).listen(Number(listenPort), address.host);
