// Pushes 1, 2, 3, ... to the list `{order}:NAME` in pipelines, until STOP_FILE exists.
//
// Usage: pipelines.js NAME STOP_FILE PORT
// Any error that the client passes on ends the program.

import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const PIPELINE_LENGTH = 50;
const [name, stopFile, port] = process.argv.slice(2);
const address = { host: "127.0.0.1", port: Number(port) };
const key = `{order}:${name}`;

/** @type {Record<string, () => Promise<(numbers: string[]) => Promise<unknown>>>} */
const connectors = {
  async ioredis() {
    const client = new Cluster([address]);
    return async (numbers) => {
      const results = await client.pipeline(numbers.map((number) => ["rpush", key, number])).exec();
      for (const [error] of results ?? []) if (error) throw error;
    };
  },

  // The cluster client pipelines the commands of one tick.
  async "node-redis"() {
    const client = await createCluster({ rootNodes: [{ socket: address }] }).connect();
    return (numbers) => Promise.all(numbers.map((number) => client.rPush(key, number)));
  },

  // `execAsPipeline` follows no MOVED.
  async "node-redis-explicit"() {
    const client = await createCluster({ rootNodes: [{ socket: address }] }).connect();
    return (numbers) => {
      const pipeline = client.multi(key);
      for (const number of numbers) pipeline.rPush(key, number);
      return pipeline.execAsPipeline();
    };
  },
};

const sendPipeline = await connectors[name]();
for (let first = 1; !existsSync(stopFile); first += PIPELINE_LENGTH) {
  await sendPipeline(Array.from({ length: PIPELINE_LENGTH }, (_, index) => String(first + index)));
  await sleep(5);
}
process.exit(0);
