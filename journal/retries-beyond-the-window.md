# Retries that the first retry window missed

The [retry window](retry-window.md) covered six libraries, on the slots of a failed owner. Five wrong answers remained for which no fix had been tried. All runs below are model-run.

## An idle ioredis client on a new connection

ioredis drops a failed node from its pool, keeps its map, and sends each write for that node's slots to a random node. It connects on first use, so in a large cluster
the new owner sees a connection that is younger than the takeover, exactly like that of a new client. The other nodes can tell: a client with a current map never sends them that write.

| Option | Verdict |
|---|---|
| Treat each new connection like an old one | Not built. The first pipeline of every new client would fail until the slots move again |
| The random node answers `UNKNOWNOUTCOME` | Tried earlier. Without a `MOVED` the client never reloads its map |
| It answers `ASK`, so that `ASKING` marks the connection at the owner | Not built. By its source, ioredis reloads no map on `ASK`, and never repeats a pipeline that contains `ASKING`. A client with only pipelines would fail for good |
| **It reports the slot to the owner, and sends `MOVED` once that has answered** | For 2 s, the owner treats the connections that have had fewer than eight writes for recovered slots as old ones |

The seeded test found two ways around the first version: a write behind a redirected read was refused before it was reported, and a write joined a forwarded read.
The report also covers a storage outage, of which only the owner knows. It does not cover writes for several slots after one, which are forwarded, nor a slot that has been handed over since: the owner
cannot tell a scattered burst from one pipeline, and a planned move must cause no error.

## A node that fails while it forwards, or just after a handoff

The owner keeps a connection to each such node, on which that node announces an orderly exit. A close without the announcement is a crash, and reaches the owner when it reaches the clients.
The controllers would report it 250 ms later, and ioredis repeats after 100 ms. The close of a tunnel proves nothing, since senders close idle ones.
The seeded test had avoided crashes and pauses for 1 s after a handoff or a forwarded request, and no longer does. A write that has passed two tunnels is guarded only against the failure of the second node.

## Jedis

Jedis 8.1 with default settings tries the failed node twice, sleeps for up to 1.1 s, and reloads its map. If the takeover has not ended by then, it sleeps again for up to 10 s.
Each row is three crashes during a commit, with two clients of eight threads that write every 5 ms.

| | Threads with a repeated write, of 48 | Median gap between successful writes, s | Failed writes per thread |
|---|---|---|---|
| No window | 48 | 1.0 to 1.3 | 0 |
| A window of 1 s | 7 | 1.3 to 1.4 | 40 to 61 |

A window of 10 s would cover all, and make each crash an outage of 10 s for writes. Delaying the map until the takeover has ended does not help: only one thread waits for it, and the others go on with the old one.

## Lettuce

The guess was that Lettuce 7.9 needs a window too. It repeats nothing at the takeover: a failed node stays in `CLUSTER NODES`, so Lettuce keeps its unanswered commands for that address, until their timeout of 60 s.
If the node returns before that, it sends them all, long after the window. They are the first requests of a connection to a process whose predecessor was not drained, and only those are now refused.
A new client's first write to that node fails too, for 35 s.

In three crashes with a return after 3 s, 48 of 48 threads repeated a write before, and none does now. Each gets one error, and recovers as soon as before.
Both libraries were built from their sources, without metrics and native transports, and ran against development builds, alternately, at a load average of about 150.

## node-redis 4

It repeats a whole pipeline whose first error is `MOVED`. Refusing the later writes would fail other callers in a planned move, and redirecting them to the same node would reorder those.
So the `MOVED` waits for the end of the pipeline, and the request is forwarded if a write for another slot follows. That costs 50 ms, once for each connection that has executed no write.
Three further paths to a `MOVED` appeared only after 1,303 and 3,578 seeds or in review: a slot that had returned, a refusal inside a tunnel, and a slot that was lost during a wait. 10,000 seeds now pass.

## Redisson

It sends no name, but starts with `PING`. For such a connection `TRYAGAIN`, `CLUSTERDOWN` and `BUSY` now refuse the rest of the pipeline, and an unconfirmed read ahead of a write gets `UNKNOWNOUTCOME`.
The seeded test passes for outages, evictions and scripts, and for one takeover or handoff. It still fails if a batch gets `MOVED` for one slot, and the commit of another then fails.
Refusing everything behind a `MOVED` would close that, but Redisson sends all failed commands to the first redirect's target. A batch that alternates between two slots would take one hop of 50 ms for each command.
The library itself was not run, and its rule is from its source.

## What would close the rest

The remaining repeats come up to a minute after a failure, from Jedis, Redisson, Predis, and from redis-py and go-redis after a silence. Only the last few records of each slot can have lacked a reply.
If each record had a hash of its command, and a claim returned those of the log's tail, the new owner could refuse just the identical commands for that long. That needs a new record format, and was not built.

## Found on the way

With 400 seeds in place of 200, go-redis repeated a write in an overload. The error of a refused `PUBLISH` was not withheld until the end of its pipeline, so the retry joined the refusal, which then ended in its middle.
Seed 269 of ioredis's transactions and seed 314 of the long gaps also fail. They are the known issues of a `WATCH` on a former owner and of a long gap.
