// Writes to the slot of `order` through several ioredis clients with default settings, across a fault.
//
// Usage: crash_order.js ioredis5|ioredis6 busy|reading-busy|stalling-busy|idle|unconnected-idle|watch STOP_FILE PORT
// Prints `ready` before the fault may start, and one line of counts for each client at the end.

import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
import { Cluster as Version5Cluster } from "ioredis5";

const CLIENT_COUNT = 8;
const [library, scenario, stopFile, port] = process.argv.slice(2);
const Client = library === "ioredis5" ? /** @type {never} */ (Version5Cluster) : Cluster;

/** Appends 1, 2, 3, ... to a list, and records the replies. */
class Writer {
  /** @type {Promise<void>[]} */
  requests = [];
  /** @type {Set<number>} */
  acknowledged = new Set();
  /** @type {string[]} */
  errors = [];
  lastReplyTime = performance.now();
  maxGapMs = 0;

  /** @param {number} index */
  constructor(index) {
    this.key = `{order}:${library}:${scenario}:${index}`;
    this.client = new Client([{ host: "127.0.0.1", port: Number(port) }]).on("error", () => {});
  }

  /** @param {(sequence: number) => Promise<unknown>} write */
  send(write = (sequence) => this.client.rpush(this.key, sequence)) {
    const sequence = this.requests.length + 1;
    const request = write(sequence).then(
      () => {
        this.acknowledged.add(sequence);
        this.maxGapMs = Math.max(this.maxGapMs, performance.now() - this.lastReplyTime);
        this.lastReplyTime = performance.now();
      },
      (error) => void this.errors.push(error.message),
    );
    this.requests.push(request);
    return request;
  }

  async report() {
    await Promise.all(this.requests);
    const stored = (await this.client.lrange(this.key, 0, -1)).map(Number);
    const applied = [...new Set(stored)].filter((sequence) => this.acknowledged.has(sequence));
    const counts = {
      reordered: applied.filter((sequence, index) => sequence < applied[index - 1]).length,
      repeated: stored.length - new Set(stored).size,
      lost: this.acknowledged.size - applied.length,
      acknowledged: this.acknowledged.size,
      errors: this.errors.length,
      unknown_outcomes: this.errors.filter((error) => error.startsWith("UNKNOWNOUTCOME")).length,
      gap_ms: Math.round(this.maxGapMs),
    };
    console.log("counts", Object.entries(counts).flat().join(" "));
  }
}

let hasStalled = false;

async function waitForStop() {
  while (!existsSync(stopFile)) await sleep(10);
}

/** @type {Record<string, (writer: Writer) => Promise<void>>} */
const scenarios = {
  // No write waits for an earlier reply.
  async busy(writer) {
    for (; !existsSync(stopFile); await sleep(5)) writer.send();
  },

  // Reads on every node let the healthy ones make the client reload its map.
  async "reading-busy"(writer) {
    for (; !existsSync(stopFile); await sleep(5)) {
      writer.send();
      for (const key of ["a", "b", "c"]) writer.client.get(key).catch(() => {});
    }
  },

  // The process stalls for longer than a window lasts, once some of the client's retries have ended.
  async "stalling-busy"(writer) {
    for (; !existsSync(stopFile); await sleep(5)) {
      writer.send();
      if (!hasStalled && writer.errors.length > 1) {
        hasStalled = true;
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1200);
      }
    }
  },

  // The first requests after the fault are a burst of writes.
  async idle(writer) {
    await waitForStop();
    for (let index = 0; index < 50; index++) writer.send();
  },

  // The same, for a client that has used no node but the first owner.
  "unconnected-idle": (writer) => scenarios.idle(writer),

  // The fault comes between WATCH and EXEC, so this transaction must not succeed.
  async watch(writer) {
    await waitForStop();
    await writer.send(async (sequence) => {
      const replies = await writer.client.multi().rpush(writer.key, sequence).exec();
      if (!replies) throw new Error("EXEC replied null");
    });
  },
};

const writers = Array.from({ length: CLIENT_COUNT }, (_, index) => new Writer(index));
for (const writer of writers) {
  await writer.send();
  // The library connects to each node when it first uses it.
  if (scenario !== "unconnected-idle") {
    await Promise.all(writer.client.nodes("master").map((node) => node.ping()));
  }
  if (scenario === "watch") await writer.client.watch(writer.key);
}
writers.forEach((writer) => ([writer.lastReplyTime, writer.maxGapMs] = [performance.now(), 0]));
console.log("ready");
await Promise.all(writers.map(scenarios[scenario]));
for (const writer of writers) await writer.report();
process.exit(0);
