// Increments a counter with the conditional EXEC of docs/clients.md, until STOP_FILE exists.
//
// Usage: compare_and_set.js ioredis5|ioredis6|node-redis STOP_FILE PORT

import { existsSync } from "node:fs";
import { Cluster } from "ioredis";
import { Cluster as Version5Cluster } from "ioredis5";
import { createCluster } from "redis";

const [name, stopFile, port] = process.argv.slice(2);
const KEY = `{order}:${name}`;
const address = { host: "127.0.0.1", port: Number(port) };

/** @param {number} value */
function listCommands(value) {
  return [
    ["multi"],
    ["set", KEY, `${value + 1}`],
    ["rpush", `${KEY}:values`, `${value}`],
    ["exec", "IFEQ", KEY, `${value}`],
  ];
}

async function connectNodeRedis() {
  const client = createCluster({ rootNodes: [{ socket: address }] });
  await client.on("error", () => {}).connect();
  return {
    readCounter: () => client.get(KEY),
    sendCommands(/** @type {string[][]} */ commands) {
      const pipeline = client.multi();
      for (const command of commands) pipeline.addCommand(KEY, false, command);
      return pipeline.execAsPipeline();
    },
  };
}

function connectIoredis() {
  const Client = name === "ioredis5" ? /** @type {never} */ (Version5Cluster) : Cluster;
  const client = new Client([address]).on("error", () => {});
  return {
    readCounter: () => client.get(KEY),
    sendCommands(/** @type {string[][]} */ commands) {
      const pipeline = client.pipeline();
      for (const [command, ...operands] of commands) pipeline.call(command, ...operands);
      return pipeline.exec();
    },
  };
}

const client = name === "node-redis" ? await connectNodeRedis() : connectIoredis();
while (!existsSync(stopFile)) {
  try {
    const value = Number(await client.readCounter());
    // Only the first condition can hold.
    for (let index = 0; index < 5; index++) await client.sendCommands(listCommands(value));
  } catch (error) {
    console.log(String(error));
  }
}
process.exit(0);
