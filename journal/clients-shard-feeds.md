# Keeping shard subscriptions when their slot moves

## Problem

A Valkey replica receives shard messages too, so a failover ends no subscription, and a return moves nothing. Libraries therefore
handle `sunsubscribe` late or never:

| Library | On `sunsubscribe` | After a closed connection |
|---|---|---|
| go-redis 9.24 | Nothing | Subscribes by a map that is up to 60 s old, and ignores `MOVED` |
| Lettuce 7.9 | Nothing | Reconnects to the same node, and names all channels in one command, which gets `CROSSSLOT` |
| Jedis 5.2 | The call returns. The next one throws on `MOVED`, without a reload | The same |
| redis-rs 1.8 | Nothing | Subscribes again, and follows `MOVED` |
| redis-py 8.2 | Nothing. After `SMIGRATED`, a return took it 1 to 2 s | Reloads |
| GLIDE 2.7 | Subscribes again at its next check, within 3 s | Took 14 to 24 s after a crash (Valkey: 15 to 18 s) |

## Options

| Option | Verdict |
|---|---|
| Close go-redis's connection | Not built. It would reconnect to the same node for up to 60 s |
| Send shard messages to every node, like `PUBLISH` | Not built. Sharding exists to avoid that traffic |
| One tunnel with `SSUBSCRIBE` for each channel | Not built. It needs a connection per slot, and cannot start before the handoff |
| A feed of the slots that have subscribers here, from each owner | Kept |

A node asks for the feed when the handoff is announced, before the target serves. Only the node that executes `SPUBLISH` puts a message
on feeds, so none is delivered twice. A feed is by slot, which also carries channels without a subscriber here, but changes seldom.

The feed is not for everybody. ioredis 5 and redis-rs subscribe on the new owner after a reload without unsubscribing, and would get
duplicates; their connection is closed instead. GLIDE and Jedis 8 are unsubscribed when the node drains, since they follow that
better than its exit.

## Gains

Longest gap in seconds, for clients that only subscribe:

| Client | Event | Before | After | Due to |
|---|---|---|---|---|
| go-redis | Return, scale-out | Lost | 0.1 | The feed |
| go-redis | Rolling restart | Lost | 0.4 | `SSUBSCRIBE` on any node |
| redis-py | Return | 1.1 to 2.1 | 0.1 | The feed |
| GLIDE | Return | 0.9 to 3.1 | 0.1 | The feed |
| GLIDE | Drain and stop, with no other client | Over 11 | 2.2 | The node waits up to 7 s for its subscribers to leave |
| Lettuce 7 | Scale-out | Lost | 0.1 | The feed |
| Lettuce 7 | Rolling restart | Lost | 0.4 | `SSUBSCRIBE` across slots |
| redis-rs | Scale-out, rolling restart | Lost | 0.2 | Closing the connection |
| StackExchange.Redis | Crash | Over 15 | 3.2 | A message on its configuration channel |

**Wrong guess:** redis-rs's connection was first closed only if its last command was `SSUBSCRIBE`. When several nodes hand off at once,
the reload that the first causes sends `PING` to the others, and their subscriptions were still lost.

## What remains

go-redis, Jedis 5, Lettuce and redis-rs do not leave an address that refuses connections, on Valkey either. No live node has a
command of theirs to answer. GLIDE's 14 s and more did not change with a check every second and a reconciliation every 0.3 s.

A subscription on a node that does not own the slot is confirmed a few milliseconds before its feed starts.
