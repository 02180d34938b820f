// Sends batches of INCR until STOP_FILE exists, and prints how many of them had a known fault.
//
// Usage: batch_faults.js NAME STOP_FILE PORT

import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
import { Cluster as Version5Cluster } from "ioredis5";
import { createCluster } from "redis";
import { createCluster as createVersion5Cluster } from "redis5";

const BATCH_LENGTH = 50;
const [name, stopFile, port] = process.argv.slice(2);
const addresses = [{ host: "127.0.0.1", port: Number(port) }];
const rootNodes = addresses.map((socket) => ({ socket }));

function connectNodeRedis() {
  return createCluster({ rootNodes })
    .on("error", () => {})
    .connect();
}

/**
 * The fault is that a command overtakes a transaction. Up to two may get an error instead.
 *
 * @param {() => number} getIncrement
 */
function connectTransactionSender(getIncrement) {
  const client = new Cluster(addresses).on("error", () => {});
  let errorCount = 0;
  return async () => {
    await client.ping().catch(() => {});
    const transaction = client.multi().publish("channel", "message");
    const results = transaction.incrby("order", getIncrement()).exec();
    return Promise.all([results, client.incrby("order", getIncrement())]).then(
      ([results, count]) => Number(results?.[1][1]) > count,
      (error) => {
        if (!error.message.includes("a later write to its key") || ++errorCount > 2) throw error;
        return false;
      },
    );
  };
}

/** @type {Record<string, () => () => Promise<boolean>>} */
const connectors = {
  "ioredis-transaction"() {
    let increment = 0;
    return connectTransactionSender(() => ++increment);
  },

  "ioredis-equal-transaction": () => connectTransactionSender(() => 1),

  // The fault is a MOVED error. The slots of these keys are adjacent, and so have one owner.
  "ioredis5-multi-slot"() {
    const client = new Version5Cluster(addresses).on("error", () => {});
    return async () => {
      const pipeline = client.pipeline().incr("order").incr("order41954");
      const results = await pipeline.exec().catch(() => []);
      const isMoved = (results ?? []).some(([error]) => error?.message.startsWith("MOVED"));
      // Only a single command makes version 5 reload its slot map.
      if (isMoved) await client.incr("order").catch(() => {});
      return isMoved;
    };
  },

  // The fault is an error for commands that were queued together, and now have different owners.
  "ioredis-auto-pipelining"() {
    const client = new Cluster(addresses, { enableAutoPipelining: true }).on("error", () => {});
    const keys = ["order", ...Array.from({ length: BATCH_LENGTH }, (_, index) => `key${index}`)];
    return async () => {
      // The node's other commands stay queued until this one has followed its redirect.
      const pop = client.blpop("{order}queue", 0.5);
      const requests = keys.map((key) => sleep(1).then(() => client.incrby(key, BATCH_LENGTH)));
      const results = await Promise.allSettled([pop, ...requests]);
      return results.some((result) => "reason" in result && /allocation group/.test(result.reason));
    };
  },

  // The fault is a MOVED error.
  "node-redis-pipeline"() {
    const connection = connectNodeRedis();
    return async () => {
      const pipeline = (await connection).multi().incr("order").incr("order");
      return pipeline.execAsPipeline().then(
        () => false,
        (error) => error.message.startsWith("MOVED"),
      );
    };
  },

  // The fault is a MOVED error.
  "node-redis5-transaction"() {
    const connection = createVersion5Cluster({ rootNodes })
      .on("error", () => {})
      .connect();
    return async () => {
      const client = await connection;
      const transaction = client.multi().incr("order").incr("order");
      const isMoved = await transaction.exec().then(
        () => false,
        (error) => error.message.startsWith("MOVED"),
      );
      // Only a single command makes it reload its slot map.
      if (isMoved) await client.incr("order").catch(() => {});
      return isMoved;
    };
  },

  // The fault is an error. The client destroys a connection when one of its commands is redirected.
  "node-redis-blocking"() {
    const connection = connectNodeRedis();
    return async () => {
      const client = await connection;
      const pops = [0, 1, 2].map(() => client.blPop("{order}queue", 0.2));
      const write = client.incrBy("order", BATCH_LENGTH);
      const pipelines = Array.from({ length: 150 }, (_, index) =>
        sleep(5 * index).then(() => client.multi().incr("order").execAsPipeline()),
      );
      const results = await Promise.allSettled([...pops, write, ...pipelines]);
      return results.some((result) => result.status === "rejected");
    };
  },
};

const sendBatch = connectors[name]();
let faultCount = 0;
while (!existsSync(stopFile)) {
  if (await sendBatch()) faultCount++;
  await sleep(5);
}
console.log(`faulty batches: ${faultCount}`);
process.exit(0);
