// Uses one client or library until STOP_FILE exists, with timeouts as in docs/clients.md.
//
// Usage: failover.js NAME STOP_FILE PORT...
// Prints `ok SEQUENCE UNIX_MILLISECONDS` for each acknowledged operation.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, Worker } from "bullmq";
import { RedisStore } from "connect-redis";
import session from "express-session";
import { Cluster } from "ioredis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { createCluster } from "redis";
import Redlock from "redlock";

const [name, stopFile, ...ports] = process.argv.slice(2);
const addresses = ports.map((port) => ({ host: "127.0.0.1", port: Number(port) }));
const key = `{failover}:${name}`;

/**
 * @typedef {object} Workload
 * @property {(sequence: number) => Promise<unknown>} runOperation
 * @property {(acknowledged: number[]) => Promise<void>} [checkResults]
 */

/** @param {unknown} error */
function logError(error) {
  console.log("error", String(error));
}

function connectIoredis() {
  const options = {
    slotsRefreshInterval: 1000,
    enableReadyCheck: false,
    redisOptions: { commandTimeout: 1500 },
  };
  return new Cluster(addresses, options).on("error", logError);
}

function connectNodeRedis() {
  const client = createCluster({
    rootNodes: addresses.map((socket) => ({ socket })),
    defaults: { pingInterval: 500, socket: { socketTimeout: 2000, reconnectStrategy: 100 } },
    topologyRefreshOnReconnectionAttemptStrategy: 100,
  });
  return client.on("error", logError).connect();
}

/** @type {Record<string, () => Promise<Workload>>} */
const workloads = {
  async ioredis() {
    const client = connectIoredis();
    return { runOperation: (sequence) => client.sadd(key, sequence) };
  },

  async "node-redis"() {
    const client = await connectNodeRedis();
    return { runOperation: (sequence) => client.sAdd(key, String(sequence)) };
  },

  async bullmq() {
    const options = { connection: connectIoredis(), prefix: "{failover}" };
    const queue = new Queue("jobs", options).on("error", logError);
    const processed = new Set();
    // The blocking pop must return before `commandTimeout`.
    const workerOptions = { ...options, drainDelay: 1, stalledInterval: 1000, lockDuration: 5000 };
    const worker = new Worker("jobs", async (job) => void processed.add(job.data), workerOptions);
    // A worker never recovers from a timeout in its own start-up.
    await worker.on("error", logError).waitUntilReady();
    return {
      runOperation: (sequence) => queue.add("job", sequence),
      async checkResults(acknowledged) {
        for (;;) {
          const pending = acknowledged.filter((sequence) => !processed.has(sequence));
          if (pending.length === 0) return;
          console.log(pending.length, "pending", JSON.stringify(await queue.getJobCounts()));
          await sleep(500);
        }
      },
    };
  },

  async redlock() {
    // The type definitions of Redlock predate the overloads of `eval` in ioredis.
    const client = /** @type {Redlock.CompatibleRedisClient} */ (
      /** @type {unknown} */ (connectIoredis())
    );
    const redlock = new Redlock([client], { retryCount: 0 });
    const acquireLock = async (/** @type {number} */ sequence) =>
      redlock.lock(`${key}:${sequence}`, 600_000);
    /** @type {Redlock.Lock[]} */
    const locks = [];
    return {
      runOperation: async (sequence) => (locks[sequence] = await acquireLock(sequence)),
      async checkResults(acknowledged) {
        for (const sequence of acknowledged) {
          await assert.rejects(acquireLock(sequence), Redlock.LockError);
          await locks[sequence].unlock();
        }
      },
    };
  },

  async "rate-limiter-flexible"() {
    const limiter = new RateLimiterRedis({
      storeClient: connectIoredis(),
      keyPrefix: key,
      points: 1e9,
      duration: 600,
    });
    return {
      runOperation: (sequence) => limiter.consume(sequence),
      async checkResults(acknowledged) {
        for (const sequence of acknowledged)
          assert.ok((await limiter.get(sequence))?.consumedPoints);
      },
    };
  },

  async "connect-redis"() {
    const store = new RedisStore({ client: await connectNodeRedis(), prefix: `${key}:` });
    return {
      runOperation(sequence) {
        const cookie = Object.assign(new session.Cookie(), { path: `/${sequence}` });
        return store.set(String(sequence), { cookie });
      },
      async checkResults(acknowledged) {
        for (const sequence of acknowledged) {
          assert.equal((await store.get(String(sequence))).cookie.path, `/${sequence}`);
        }
      },
    };
  },
};

const workload = await workloads[name]();
const acknowledged = [];
for (let sequence = 1; !existsSync(stopFile); sequence++) {
  try {
    await workload.runOperation(sequence);
    acknowledged.push(sequence);
    console.log("ok", sequence, Date.now());
  } catch (error) {
    logError(error);
  }
  await sleep(10);
}
await workload.checkResults?.(acknowledged);
process.exit(0);
