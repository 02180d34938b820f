// Sends a write behind a read for another node's slot, in one pipeline of node-redis 4.
//
// Usage: multi_slot_pipeline.js PORT

import assert from "node:assert/strict";
import { createCluster } from "redis4";

const socket = { host: "127.0.0.1", port: Number(process.argv[2]) };
const client = createCluster({ rootNodes: [{ socket }] }).on("error", () => {});
await client.connect();
// The first key selects the node, which does not own `b`.
const replies = await client.multi().get("a").get("b").incr("a").execAsPipeline();
assert.deepEqual(replies, [null, null, 1]);
assert.equal(await client.get("a"), "1");
process.exit(0);
