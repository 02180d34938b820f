// Sessions, purchases and a leaderboard. Usage: game.js ioredis|node-redis PORT

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Cluster } from "ioredis";
import { WatchError, createCluster } from "redis";

const [clientName, port] = process.argv.slice(2);
const address = { host: "127.0.0.1", port: Number(port) };
const players = Array.from({ length: 20 }, (_, index) => `player${index}`);
const purchaseScript = readFileSync(new URL("../purchase.lua", import.meta.url), "utf8");

/** @param {string} player */
function getKeys(player) {
  return ["session", "balance", "inventory", "receipts"].map((name) => `{${player}}:${name}`);
}

async function checkIoredis() {
  const [client, otherClient] = [new Cluster([address]), new Cluster([address])];
  await client.ping();
  const nodes = client.nodes("master");
  const [digest] = await Promise.all(nodes.map((node) => node.script("LOAD", purchaseScript)));
  for (const [index, player] of players.entries()) {
    const [session, balance, inventory, receipts] = getKeys(player);
    await client.set(session, player, "EX", 600);
    assert.equal(await client.expire(session, 6000), 1);
    assert.equal(await client.get(session), player);
    assert.ok((await client.ttl(session)) > 600);

    const commitPurchase = async (/** @type {string} */ receiptId) => {
      const transaction = client.multi().decrby(balance, 10).hincrby(inventory, "sword", 1);
      const results = await transaction.rpush(receipts, receiptId).exec();
      return results?.map(([error, reply]) => error ?? reply);
    };
    await client.set(balance, 100);
    assert.deepEqual(await commitPurchase("multi"), [90, 1, 1]);
    await client.watch(balance);
    assert.equal(await client.get(balance), "90");
    assert.deepEqual(await commitPurchase("watch"), [80, 2, 2]);
    await client.watch(balance);
    await otherClient.incrby(balance, 5);
    assert.equal(await commitPurchase("conflict"), undefined);
    const runScript = (/** @type {number} */ price) =>
      client.evalsha(String(digest), 3, balance, inventory, receipts, price, "sword", "script");
    assert.equal(await runScript(10), 75);
    await assert.rejects(runScript(1000), /insufficient balance/);
    assert.deepEqual(await client.hgetall(inventory), { sword: "3" });
    assert.deepEqual(await client.lrange(receipts, 0, -1), ["multi", "watch", "script"]);

    await client.zincrby("leaderboard", index + 0.5, player);
  }
  assert.deepEqual(await client.zrevrange("leaderboard", 0, 2), players.slice(-3).reverse());
  assert.equal(await client.zrevrank("leaderboard", players[0]), players.length - 1);
  assert.equal(Number(await client.zscore("leaderboard", players[1])), 1.5);
  await Promise.all([client.quit(), otherClient.quit()]);
}

async function checkNodeRedis() {
  const client = await createCluster({ rootNodes: [{ socket: address }] }).connect();
  const otherClient = await client.duplicate().connect();
  for (const [index, player] of players.entries()) {
    const [session, ...keys] = getKeys(player);
    const [balance, inventory, receipts] = keys;
    await client.set(session, player, { expiration: { type: "EX", value: 600 } });
    assert.equal(await client.expire(session, 6000), 1);
    assert.equal(await client.get(session), player);
    assert.ok((await client.ttl(session)) > 600);

    // node-redis offers WATCH only on the connection to one node.
    const owner = await client.getNodeClientForKey(balance);
    const commitPurchase = (/** @type {string} */ receiptId) => {
      const transaction = owner.multi().decrBy(balance, 10).hIncrBy(inventory, "sword", 1);
      return transaction.rPush(receipts, receiptId).exec();
    };
    await client.set(balance, 100);
    assert.deepEqual(await commitPurchase("multi"), [90, 1, 1]);
    await owner.watch(balance);
    assert.equal(await owner.get(balance), "90");
    assert.deepEqual(await commitPurchase("watch"), [80, 2, 2]);
    await owner.watch(balance);
    await otherClient.incrBy(balance, 5);
    await assert.rejects(commitPurchase("conflict"), WatchError);
    const digest = await owner.scriptLoad(purchaseScript);
    const runScript = (/** @type {string} */ price) =>
      client.evalSha(digest, { keys, arguments: [price, "sword", "script"] });
    assert.equal(await runScript("10"), 75);
    await assert.rejects(runScript("1000"), /insufficient balance/);
    assert.deepEqual({ ...(await client.hGetAll(inventory)) }, { sword: "3" });
    assert.deepEqual(await client.lRange(receipts, 0, -1), ["multi", "watch", "script"]);

    await client.zIncrBy("leaderboard", index + 0.5, player);
  }
  const leaders = await client.zRange("leaderboard", 0, 2, { REV: true });
  assert.deepEqual(leaders, players.slice(-3).reverse());
  assert.equal(await client.zRevRank("leaderboard", players[0]), players.length - 1);
  assert.equal(await client.zScore("leaderboard", players[1]), 1.5);
  await Promise.all([client.close(), otherClient.close()]);
}

await (clientName === "ioredis" ? checkIoredis() : checkNodeRedis());
