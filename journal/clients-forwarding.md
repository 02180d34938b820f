# Forwarding commands for clients that cannot follow MOVED

## Problem

After `clients-handoffs.md`, planned moves still gave errors. Each has an exact cause in the library's source:

| Library | Cause |
|---|---|
| node-redis 6.4 | `execAsPipeline` reloads the map on `MOVED`, and then throws it. A reload also destroys the connection to a node without slots, with its commands in flight |
| Jedis 5.2, 8.1 | `MultiNodePipelineBase` neither follows `MOVED` nor reloads |
| StackExchange.Redis 2.8 | It sends the queued command again, alone, and fails the transaction on `EXECABORT` |
| ioredis 5.11 | `Pipeline.fillResult` retries only if all errors have the same text and no write succeeded. So a pipeline with two slots passes `MOVED` on, and never reloads |
| Lettuce 6 | `validateClusterNodeMembership` refuses a node that is not in its map, and adaptive reloads are 30 s apart. Version 7 changes the defaults to off and 5 s |
| phpredis 5.3, 6.4 | A socket that failed once stays in `REDIS_SOCK_STATUS_FAILED`. After a `MOVED` to that node it asks another one, in a loop |

Valkey gives the same errors for each `MOVED`. It just sends fewer, because a failover moves a shard once and for good.

## Options

| Option | Verdict |
|---|---|
| `ASK` instead of `MOVED` | Not built. Each of these code paths treats the two alike |
| Advertise the target first, and hand off once the clients have moved | Not built. The target would hold commands for as long as the slowest reload, against a pause of 50 ms |
| Never return slots | Not built. Survivors would keep 1.5 shares, and a scale-out must move slots anyway |
| Forward for every client | Not built. A forwarded client learns nothing, so clients that follow `MOVED` would pay a second hop for good |
| Forward by library, and leave each a way to the new map | Kept: `forwarding/policy.rs` |

## Why I7 and I8 hold

The owner executes forwarded commands in an ordinary session, with the client's user and protocol. Linearizability is therefore the
owner's. The rest is order:

1. Forwarding starts when no earlier reply of the connection waits for a commit, so every earlier refusal is known.
2. It takes consecutive requests. All that use one slot go through one tunnel, as one pipeline, so the owner's refusals cover them.
3. Later commands wait for the last reply, and a refusal from the owner refuses them too.
4. If a tunnel fails after the send, the connection closes, so there is no later command.
5. A slot that got `MOVED` is not forwarded for 1 s on that connection, or a command in flight would overtake the retry.
6. A node that was paused or cut off forwards nothing until as much time again, plus 1 s, has passed. Its sockets hold requests that
   clients have long repeated elsewhere. After it has lost a slot without a handoff, it forwards nothing for older connections.
7. If the owner rejects a forwarded `MULTI`, the transaction aborts there.

A connection with a watch, tracking or `CLIENT REPLY`, and a blocking command, are never forwarded. Neither is a request over 512 KiB.

One round trip per command would make a pipeline of 1,000 writes take 1,000 commits. After a return, forwarded and local slots
alternate, so ending a batch at each local command would be nearly as slow. Those go through a tunnel to the node itself instead.
The owner's session forwards again if the slot moves meanwhile, for three hops at most.

`forwarding_history.rs` checks a recorded history through drains, a pause and a kill. 1,000 connections that sent 545,672 commands
in pipelines through one node, during two drains and returns, got no error or wrong reply.

## Gains

Errors in a rolling restart of six nodes, before and after. The method is that of `clients-silent-nodes.md`.

| Client | Before | After | Due to |
|---|---|---|---|
| node-redis, `execAsPipeline` | 29, 32 | 0 | Forwarding for 2 s, and `SMIGRATED` |
| StackExchange.Redis, transactions | 30, 34 | 0 | Forwarding, and a message on its configuration channel |
| Jedis 8.1, pipelines | Not run | 0 | Forwarding, and `SMIGRATED` |
| ioredis 5 and 6, auto-pipelining | 6 to 26 | 0 | Forwarding everything for 0.5 s |
| Lettuce 6 in a scale-out, default and adaptive | 422 and 18 | 0 | Forwarding |
| Lettuce 6 adaptive, in a drain soon after another move | No recovery in 10 s | No gap | The node forwards for up to 35 s before it exits |
| phpredis, after a crashed node returns | Hangs | No gap | The 16th `MOVED` names the replica port, which it takes for a failover |

## Wrong guesses

- **A lost tunnel first gave `UNKNOWNOUTCOME`.** That error promises that the next read is final, but the request may still be on its
  way. A fence by epoch would need a check on every command's path. A closed connection promises exactly what holds.
- **Every source pushed its own moves to node-redis.** Its handler is not reentrant: a second push for a node that it is still
  connecting to throws "Could not find shard". Repeating the push after 0.5 s repaired the map, but the `error` event ended programs
  without a listener, in 9 of 17 runs of the pipeline test. With one reporter per destination and 0.5 s between its pushes, 1 of 24
  failed: a node was drained while the client connected to it. Pushes now skip a draining destination: 0 of 50.
- **Forwarding only ioredis's pipelines of several slots.** For an unknown node, ioredis 5 tries random ones until its reload ends,
  16 times at most, and the reload can wait 100 ms for a handoff. 20 clients had 6 errors in three rolling restarts. With no `MOVED` in
  the first 0.5 s, they had none.
- **Forwarding only StackExchange.Redis's transactions.** It fails a command whose `MOVED` names a node that it has not connected to:
  4 errors among 36 clients in three scale-outs. With no `MOVED` in the 2 s after its notification, there were none.
- **One pool of tunnels for all hops** could deadlock until a timeout, when every tunnel waited for a second hop. Found by reading.

## What the independent check found

| Fault | Cause | Change |
|---|---|---|
| A write sent to a paused node overwrote a later one, in 3 of 4 rounds | Rule 6 first used only the loss of a slot. A resumed node reads its sockets before it learns of that, and a drained one has no slot to lose | A permission that expires unless the node runs and hears from the cluster (`forwarding/continuity.rs`) |
| The second segment of a pipeline was forwarded ahead of the retry of its first | Rule 5 recorded only the redirects that forwarding itself decided, not those of a parked command or a late refusal | Every refusal passes one function, which records a `MOVED` |
| A transaction applied singly when its user lost `MULTI` before `EXEC` | The owner executed the commands after its rejection | Rule 7 |

One remains. If a forwarded pipeline has `EVAL` and then `EVALSHA` of the same new script for another owner, the second gets `NOSCRIPT` until the
controllers have copied the script, which takes one commit of theirs. Nothing is executed, and before forwarding the command got `MOVED`.

## What no server behaviour fixes

| Client | Why | Considered |
|---|---|---|
| Jedis 5 with only pipelines, and Lettuce 6 without refresh, once a node exits | No reply or connection error makes them reload. Valkey is the same | Forwarding delays the outage by 35 s |
| phpredis transactions | `cluster_send_command` throws on any redirect in `MULTI`, before it updates the map. It sends no library name | Forwarding for unnamed clients would change what every raw client sees, and the node's exit would still fail one transaction |
| ioredis auto-pipelining, when a node's slots split in a crash; version 5 also in a handoff, if pipelines have several slots | `Pipeline.exec` rejects queued keys that now belong to two nodes. Nothing has been sent by then | Listing each group with its own set of replicas would keep the queues apart, but would reject explicit pipelines for one node. Refusing a whole pipeline with `CLUSTERDOWN` reloads, after 100 ms, and meets the same check |

## The matrix after those changes

One run at 24d6923, on an otherwise idle machine. The Python, JavaScript and Rust clients went through a crash, a return, a drain, a rolling restart and a scale-out. The Go, Java,
.NET and PHP clients completed only the scale-out, with the same errors as before.

One planned-move cell gained errors: node-redis's `execAsPipeline` had two `MOVED` in the rolling restart, where it had none. The cause was not found. The stricter rules 5 and 6 are the
first suspects, since either turns a forwarded command into a redirect.

The gaps of 0.2 to 0.3 s that single commands had in planned moves fell to 0.1 s, as on Valkey, so they had come from the machine's other load.
