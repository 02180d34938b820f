// Adds BullMQ jobs until STOP_FILE exists, and prints how many the queues lack, repeat or reorder.
//
// Usage: queue_producers.js STOP_FILE PORT

import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Queue } from "bullmq";
import { Cluster } from "ioredis";

const PRODUCER_COUNT = 8;
const [stopFile, port] = process.argv.slice(2);

/** @param {number} index */
async function produceJobs(index) {
  const connection = new Cluster([{ host: "127.0.0.1", port: Number(port) }]).on("error", () => {});
  const queue = new Queue(`jobs${index}`, { connection, prefix: "{order}" }).on("error", () => {});
  const acknowledged = [];
  let [number, errorCount, hasFailed] = [0, 0, false];
  while (hasFailed || !existsSync(stopFile)) {
    try {
      await queue.add("job", ++number);
      acknowledged.push(number);
      hasFailed = false;
    } catch {
      errorCount++;
      hasFailed = true;
    }
    await sleep(10);
  }
  const stored = (await queue.getWaiting()).map((job) => Number(job.data));
  const distinct = new Set(stored);
  const lost = acknowledged.filter((value) => !distinct.has(value)).length;
  const repeated = stored.length - distinct.size;
  const reordered = stored.filter((value, position) => value < stored[position - 1]).length;
  console.log(`lost ${lost} repeated ${repeated} reordered ${reordered} errors ${errorCount}`);
}

await Promise.all(Array.from({ length: PRODUCER_COUNT }, (_, index) => produceJobs(index)));
process.exit(0);
