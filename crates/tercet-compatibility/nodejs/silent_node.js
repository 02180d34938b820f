// Sends requests with default settings, and exits after the first write to SILENT_KEY that was
// sent while FAULT_FILE existed and succeeded.
//
// Usage: silent_node.js CLIENT FAULT_FILE PORT HEALTHY_KEY SILENT_KEY

import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [name, faultFile, port, healthyKey, silentKey] = process.argv.slice(2);
const socket = { host: "127.0.0.1", port: Number(port) };
const client =
  name === "ioredis"
    ? new Cluster([socket]).on("error", console.log)
    : await createCluster({ rootNodes: [{ socket }] })
        .on("error", console.log)
        .connect();

await client.get(healthyKey);
await client.incr(silentKey);
console.log("ready");
for (;;) {
  const isAfterFault = existsSync(faultFile);
  client.incr(silentKey).then(() => isAfterFault && process.exit(0), console.log);
  await client.get(healthyKey);
  await sleep(20);
}
