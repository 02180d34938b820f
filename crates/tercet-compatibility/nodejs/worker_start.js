// Starts a BullMQ worker while the process PID is paused, and prints whether it completes a job.
//
// Usage: worker_start.js PORT PID

import { setTimeout as sleep } from "node:timers/promises";
import { Queue, Worker } from "bullmq";
import { Cluster } from "ioredis";

const MAX_ERROR_COUNT = 10_000;
const [port, pid] = process.argv.slice(2).map(Number);
const connection = new Cluster([{ host: "127.0.0.1", port }], {
  enableReadyCheck: false,
  redisOptions: { commandTimeout: 1500 },
}).on("error", () => {});
const options = { connection, prefix: "{start}" };
const queue = new Queue("jobs", options).on("error", () => {});
await queue.add("job", 0);

process.kill(pid, "SIGSTOP");
await sleep(100);
const worker = new Worker("jobs", async () => {}, { ...options, drainDelay: 1 });
/** @param {boolean} isCompleted */
function reportResult(isCompleted) {
  console.log(`completed: ${isCompleted}`);
  process.exit(0);
}
// A worker that hangs repeats one error without running any timer.
let errorCount = 0;
worker.on("error", () => ++errorCount === MAX_ERROR_COUNT && reportResult(false));
worker.on("completed", () => reportResult(true));
await sleep(3000);
process.kill(pid, "SIGCONT");
await sleep(15_000);
reportResult(false);
