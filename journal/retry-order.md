# A retry must not reorder a pipeline

## Problem

Clients retry a refused command after the rest of its pipeline. A refusal at admission already covered that rest. But a
command that changes nothing, such as a failed `SET NX` or a read behind the connection's own write, executes at once and only
its reply waits for the slot's last record. If that record stalled or was fenced, the reply became `CLUSTERDOWN` or `MOVED`
seconds later, when the next write had long executed. Three other places recognized retryable errors by their text, and one of
them missed `BUSY` for a command without keys.

## Options

| Option | Outcome |
|---|---|
| Delay a write until the earlier reads of its slot are confirmed | Not built. A multiplexed connection that alternates ZINCRBY and ZREVRANK would do one write per commit. |
| Close the connection | Not built. Several clients then send the write again, which is worse than an error. |
| A 64-bit mask of the slots used after each pending reply | Not built. With 16 commands in a pipeline, about one read in five would be reported as unknown without need. |
| **Decide when the commit fails** | Chosen. The reply is retryable if every later command on its slot can still be refused, and is `UNKNOWNOUTCOME` otherwise. |

The later executions are recorded only while such a reply is pending, so other commands pay one comparison. Errors are variants of
`CommandError`, and whatever `is_retryable` refuses the rest of the pipeline at the point where it becomes a reply.

**Wrong guess:** the first version counted every command that left the inline path as executed. A read that only waited for a fetch
then turned the read before it into `UNKNOWNOUTCOME`, and four tests of `promises` failed. Their expectation was right: a read's
reply can still be replaced, so it is now refused together with the earlier one.

A refused command that may write to any slot refuses all slots. A refused SCAN or DBSIZE does not, because one failed monitoring
command would then fail every slot of a multiplexed connection.

The server cannot see where a pipeline ends. It takes the next request after an empty socket, with all replies sent, for a new one.
A request that was in flight when the refusal was sent can therefore still execute, as in Redis.

## Checking it

`tercet-chaos` gives the operations of one write system call the same call time, and reports `ExecutedAfterRefusal`.

| Schedule | b3146ed | After |
|---|---|---|
| `pause:storage-0@0s+5s pause:storage-1@0s+5s` (now `pause-storage-quorum`) | 26 violations in 93,756 operations | 0 in 96,775 |
| `kill-two-zones`, two runs | 1 and 0 | 0 and 0 |

## Blocked commands

A blocked command is executed by the write that enables it, under that write's lock, where it cannot wait for a fetch. If its
destination was evicted, it went back to its own connection and lost its element.

| Option | Outcome |
|---|---|
| Pin the keys of blocked commands | Not built. Clients would decide how much memory cannot be evicted. |
| Reserve the element until the fetch ends | Not built. Every command, and scripts under the lock, would need a new kind of wait. |
| **The write needs those keys too** | Chosen. It uses the existing fetch, and a failure refuses the write. |

One served command can enable another, so a write to a key with blocked commands needs the keys of all of the slot's blocked
commands that have several. That superset needs no graph search.

## Other state that must survive a change of owner

| State | Finding |
|---|---|
| HSCAN, SSCAN and ZSCAN cursors, also after RENAME; deadlines of keys and fields; consumer groups; a stream's last ID | Survive. `owner_change.rs` now tests them. |
| Users, settings and functions | On the controllers. The topology that assigns a slot includes them. |
| WATCH, tracked keys, shard subscriptions, blocked commands | The client is told: EXEC fails, or it gets an invalidation, `sunsubscribe` or `MOVED`. |
| Idle times, key frequencies, the slow log, CLIENT PAUSE | Belong to one node, as in Redis. |
| Cached scripts, SCAN over moving slots | Were faults; see their own entries. |
