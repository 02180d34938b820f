// Uses every node with ioredis, waits for RESUME_FILE, and prints how many keys a scan of its nodes lists.
//
// Usage: scan.js RESUME_FILE PORT

import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";

const KEY_COUNT = 60;
const [resumeFile, port] = process.argv.slice(2);
const client = new Cluster([{ host: "127.0.0.1", port: Number(port) }]).on("error", () => {});
for (let index = 0; index < KEY_COUNT; index++) await client.set(String(index), "");
console.log("paused");
while (!existsSync(resumeFile)) await sleep(20);

const keys = new Set();
for (const node of client.nodes("master")) {
  for await (const page of node.scanStream({ count: 1000 })) {
    for (const key of page) keys.add(key);
  }
}
console.log(`missing keys: ${KEY_COUNT - keys.size}`);
process.exit(0);
