// Reads each key right after writing it, with a library's setting for replicas.
//
// Usage: replica_reads.js LIBRARY PORT KEY_COUNT

import assert from "node:assert/strict";
import { Cluster } from "ioredis";
import { Cluster as Cluster5 } from "ioredis5";
import { createCluster } from "redis";

const ROUND_COUNT = 4;
const [library, port, keyCount] = process.argv.slice(2);
const address = { host: "127.0.0.1", port: Number(port) };

/** @type {{ set(key: string, value: string): Promise<unknown>, get(key: string): Promise<unknown> }} */
const client =
  library === "node-redis"
    ? await createCluster({ rootNodes: [{ socket: address }], useReplicas: true }).connect()
    : new (library === "ioredis5" ? Cluster5 : Cluster)([address], { scaleReads: "slave" });
for (let value = 0; value < ROUND_COUNT; value++) {
  for (let index = 0; index < Number(keyCount); index++) {
    await client.set(`key${index}`, String(value));
    assert.equal(await client.get(`key${index}`), String(value));
  }
}
process.exit(0);
