# Clients in planned moves, and replica reads

## Problem

Client libraries are tested against failovers, in which a listed replica takes over a whole shard and keeps it. On Tercet several
lost subscriptions or reported errors in planned moves, and those set to demand a replica failed in a healthy cluster.
The method is that of `clients-silent-nodes.md`. `docs/clients.md` has the results. `clients-forwarding.md` and
`clients-shard-feeds.md` continue this entry.

## The two placements

The commit "Move slots in fixed groups to their successors" against its parent, run at the same time, once. Gap in seconds / errors:

| Client | Event | Scattered | Fixed groups |
|---|---|---|---|
| Lettuce, adaptive refresh | Return after 15 s | 14.9 / 300 | 0.3 / 4 |
| Lettuce, adaptive refresh | Rolling restart | 0.3 / 1 | 0.4 / 0 |
| Jedis, pipelines only | Return after 15 s | 0.9 / 16 | 15.5 / 313 |
| Jedis, pipelines only | Rolling restart | 2.4 / 249 | 3.3 / 350 |
| ioredis 5 and 6, auto-pipelining | Crash | 0.6 / 9 and 8 | 0.6 / 9 and 10 |
| redis-py and ioredis 5, sharded subscriptions | Return | Lost | Lost |
| go-redis | Crash, return, drain, rolling restart | At most 0.5 / 0 | The same |

Only the delay before a return made a difference. It helps Lettuce, whose reloads are 30 s apart. It prolongs the outage of Jedis's
pipelines, which never reload and so work only while slots are on their first owner; on Valkey they do not recover at all.
Fixed groups were kept. Listing a down node as `master,fail` then removed Lettuce's last 4 errors.

Two groups still differ from a failover: ioredis queues an auto-pipeline per node, and rejects it if its keys now belong to two
nodes. That costs a few errors per move, and none on Valkey. One group would fix it, but doubles a survivor's load.

## Sharded subscriptions

redis-py 8.2 and ioredis 5.11 ignore `sunsubscribe`, and on Valkey a return moves nothing.

| Option | Result |
|---|---|
| Keep the subscription, and forward messages from the new owner | Not built. ioredis 5 subscribes again at each reload without unsubscribing, so it would get duplicates |
| `sunsubscribe`, then close the connection | Both recovered. But ioredis 5 took one `sunsubscribe` for a reply and its process died, and redis-py raises `ConnectionError` if it has no other node |
| Close without the message for ioredis 5; `SMIGRATED` for redis-py | Kept. Gaps of 0.3 to 0.7 s (once 7.7 s) and 0.3 to 2.4 s, without errors |

A go-redis client that only subscribes lost its subscriptions for good in a crash, on Valkey too.

## Transactions

rueidis reported "EXEC without MULTI" for nearly every moved key: 13 times in a rolling restart. During the handoff its commands were
queued, and only `EXEC` got `MOVED`, which rueidis sends again alone. A command now waits for the handoff before it is queued: 0 errors.

## A map that is older than the redirect

fred ignores the address in `MOVED`, reloads the map from any node, and gives up after three writes. The two nodes of a handoff
redirect one Raft commit before the others know its end. With ten copies running at once, the pipeline test failed that way in 5 of
15 runs before these changes, and in 2 of 15 with the others described here. `CLUSTER SLOTS`, `SHARDS` and `NODES` now wait up to
100 ms while a handoff's new owner is assigned but not advertised: 0 of 30.

## Shutdown

A node exited 1 s after its handoff. Unread input made the kernel reset connections, and Lettuce failed those commands: 1 to 3 errors
per drain or rolling restart. The node now redirects until no client has needed it for 1 s, and then closes in order: 0 errors. The limit of
7 s covers StackExchange.Redis's reloads. Lettuce's 30 s are not covered, since a client that never reloads makes each stop take the limit.

## Replica reads

| Option | Result |
|---|---|
| List the same address under a second ID | Not built: redis-py, ioredis and StackExchange.Redis identify nodes by address |
| A second port, always on | Not built: an existing firewall would block it, and several clients connect to every listed node |
| A second port, set by `tercet dev` and `deploy/` | Kept |

Lettuce skips a replica whose replication offset is 0, so every endpoint reports 1.
