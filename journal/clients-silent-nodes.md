# Making clients leave a silent node

## Problem

A silent node's slots are served elsewhere after 0.3 s, but it neither redirects its clients nor closes their connections.
On default settings ioredis and node-redis waited on it indefinitely, and redis-py and go-redis for their 5 s timeouts.
`clients-failover.md` concluded that the server cannot help. That holds only for a client whose keys all belong to one node.

## Method

Six compute nodes of a development build, in a network namespace. Silence is SIGSTOP plus a packet filter on the node's client
ports. Each client starts one request for each of 12 keys every 100 ms, alternating GET and SET, without waiting for earlier ones.
The gap is the longest time without a success on any one key. The 32-core machine had a load average of 30 to 110 from other work.

## What makes each library reload its map

Seconds, in three runs with every library redirected, or as the median and worst of ten runs:

| Library | `SMIGRATED` push | One `MOVED` that names the healthy node | Kept |
|---|---|---|---|
| redis-py 8.2 | 0.4, worst 5.3 | | Push |
| node-redis 6.4 | 0.4, worst 0.5 | | Push |
| ioredis 5.11, 6.2 | Not requested by its cluster client | 0.5, worst 1.6 | Redirect |
| go-redis 9.24 | 5.1, as without | 0.4, worst over 7 | Redirect |
| redis-rs 1.8 | | 0.4 in seven runs; **all slots stalled** in three | Neither |
| GLIDE, rueidis, Jedis 5.2, Lettuce 6.3, StackExchange.Redis 2.8 | | No change | Neither |

The slow runs are those in which the client asks the silent node for the map, which it picks at random. redis-rs has no timeout
there and holds every request meanwhile, so the redirect turned an outage of a sixth of the slots into a total one.

Pipelines and transactions are never redirected, so an ioredis or go-redis application that sends nothing else gains nothing.

Two more were added later. StackExchange.Redis subscribes to `__Booksleeve_MasterChanged` on every node and reloads on any message:
0.3 s instead of over 20 s. Jedis 8.1 handles the push: 0.3 s, where version 5.2 takes 4.3 s.

## go-redis's slow runs

`loadState` shuffles the addresses and asks one at a time, and reloads are coalesced, so a second redirect does nothing. A silent address
costs five connection attempts of 5 s. The server controls neither the choice nor the timeouts. With 36 clients in each of three runs:

| | Clients that took 26 to 31 s | Silent addresses | The other clients |
|---|---|---|---|
| Tercet | 11 of 108 | 2 of 12 | 0.4 to 5.2 s |
| Valkey | 6 of 108 | 1 of 12 | 5.0 to 5.2 s |

So Valkey has the same tail, and would have it as often if the silent machine also held a replica. Unlisting the replica port changes
nothing: 1 of 6. The 36 clients sent identical requests from one host, so the guard below redirected each request once per 200 ms, which
caused Tercet's gaps of 1 to 5 s.

## Wrong guesses

- go-redis acts on a push only if the sending node is one of its sources. Adding a move from the healthy node to itself changed
  nothing, because the cluster client installs its callback only with an explicit `MaintNotificationsConfig`.
- A retry can use another connection of a pool, and would then be redirected again. The first guard allowed one redirect per host
  and slot in 200 ms, and each refusal renewed that time. Processes on one host starved each other: ioredis 6 was never redirected.
  The guard now compares the request's bytes, and records only redirects.
- A read that arrives alone can still be the start of a pipeline: ioredis writes each command separately. Its retry would then
  follow a later write. The read is therefore held for 2 ms, and executes as usual if anything for its slot arrives. Like the
  refusals in `retry-order.md`, this is a heuristic, since RESP does not mark the end of a pipeline.
- ioredis 6 replaces a connection whose `MOVED` names the same address. So a connection with a watch, tracking or a
  subscription is not redirected.

## Cost

One load and comparison for each batch of requests, on a structure that the batch already reads. It was not timed.
