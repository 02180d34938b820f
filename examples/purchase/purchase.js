// Makes idempotent purchases, then checks that each was charged exactly once.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Cluster, ReplyError } from "ioredis";

const PURCHASE_SCRIPT = readFileSync(new URL("purchase.lua", import.meta.url), "utf8");
const PRICE = 10;
const RETRY_TIMEOUT_MS = 60_000;

/**
 * Repeats an idempotent request until its outcome is known.
 * @template T
 * @param {() => Promise<T>} sendRequest
 */
async function retryRequest(sendRequest) {
  const deadline = performance.now() + RETRY_TIMEOUT_MS;
  for (;;) {
    try {
      return await sendRequest();
    } catch (error) {
      const isTransient =
        !(error instanceof ReplyError) || /UNKNOWNOUTCOME|TRYAGAIN|CLUSTERDOWN/.test(String(error));
      if (!isTransient || performance.now() > deadline) throw error;
    }
    await sleep(100);
  }
}

/**
 * Returns "charged", "already-charged" or "insufficient-funds".
 * @param {Cluster} client
 * @param {{ player: string, receiptId: string, item: string, price: number }} purchase
 */
async function purchaseItem(client, { player, receiptId, item, price }) {
  const keys = ["balance", "inventory", `receipt:${receiptId}`].map(
    (name) => `player:{${player}}:${name}`,
  );
  return String(
    await retryRequest(() => client.eval(PURCHASE_SCRIPT, keys.length, ...keys, item, price)),
  );
}

const { values } = parseArgs({
  options: {
    nodes: { type: "string", default: "127.0.0.1:6379" },
    player: { type: "string", default: randomUUID() },
    count: { type: "string", default: "1000" },
  },
});
const purchaseCount = Number(values.count);
const client = new Cluster(values.nodes.split(","));
const balanceKey = `player:{${values.player}}:balance`;
const initialBalance = 2 * PRICE * purchaseCount;
await retryRequest(() => client.set(balanceKey, initialBalance, "NX"));

/** @type {Record<string, number>} */
const results = {};
for (let index = 0; index < purchaseCount; index++) {
  // Each receipt ID is created once, outside every retry loop.
  const purchase = { player: values.player, receiptId: randomUUID(), item: "potion", price: PRICE };
  const result = await purchaseItem(client, purchase);
  results[result] = (results[result] ?? 0) + 1;
}

const balance = Number(await retryRequest(() => client.get(balanceKey)));
const chargeCount = (initialBalance - balance) / PRICE;
console.log(`${purchaseCount} purchases, ${chargeCount} charges, replies:`, results);
process.exit(chargeCount === purchaseCount ? 0 : 1);
