// Uses the JSON helpers of node-redis on a cluster of several nodes.
//
// Usage: json_documents.js PORT

import assert from "node:assert/strict";
import { createCluster } from "redis";

const rootNodes = [{ socket: { host: "127.0.0.1", port: Number(process.argv[2]) } }];
const inventory = { gold: 10, online: false, items: [{ name: "épée" }] };

for (const client of [
  createCluster({ rootNodes, RESP: 2 }),
  createCluster({ rootNodes, RESP: 3 }),
]) {
  await client.connect();
  for (let index = 0; index < 10; index++) {
    const key = `player:${index}`;
    assert.equal(await client.json.set(key, "$", inventory), "OK");
    assert.deepEqual(await client.json.get(key), inventory);
    assert.deepEqual(await client.json.numIncrBy(key, "$.gold", 0.5), [10.5]);
    assert.deepEqual(await client.json.toggle(key, "$.online"), [1]);
    assert.deepEqual(await client.json.arrAppend(key, "$.items", { name: "bow" }), [2]);
    assert.deepEqual(await client.json.arrPop(key, { path: "$.items", index: 0 }), [
      { name: "épée" },
    ]);
    assert.deepEqual(await client.json.type(key, { path: "$.gold" }), ["number"]);
    assert.deepEqual(await client.json.mGet([key], "$..name"), [["bow"]]);
    assert.equal(await client.json.del(key), 1);
  }
  await client.close();
}
