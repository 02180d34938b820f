# The order of requests as a state machine

## Problem

Whether a request executed, waited, was forwarded or was refused was decided in 21 files of the session. Five structures set each other's flags, 19 files compared library names,
outcomes were recovered from reply text, and none of it ran without a cluster. About a third of the known issues were there.

## Decision

`tercet-pipeline` has the decisions, and the session implements its trait `Host`.

| Choice | Alternative | Reason |
|---|---|---|
| Three structures: `PipelineState`, `PendingReplies`, `PipelineEnd` | One | A waiting operation owns the session's state, and can move it to another thread, while the output advances. One structure would need a lock on the hot path |
| A `Host` that is asked | A structure of facts for each request | Most facts need the topology or a slot's lock, and a request that executes at once needs none |
| `Refusal` is a variant of `CommandError`, and defined beside it | An enum of this crate | Causes pass through `?` from the command handlers. As text, a forwarded "no owner" could not become ioredis's CLUSTERDOWN |
| One table of self-redirected reads for the node, which the driver locks | Atomics that two connections share | The decisions have no lock then. Only connections around a self-redirect take it |
| In a tunnel, a blob error with the `Outcome` precedes each error | A list of outcomes beside the replies | Replies are a byte stream, and a pending one can be replaced later. Version 5 still needs the parser of the text |
| `finish_wait` checks only the connection | Also the user and the route | Both must be checked under the slot's lock, which the caller takes next |

The reverts of a refusal remain, behind `try_reroute` and `cancel_refusal`. Recording a refusal only with the final reply would remove them, but a watched EXEC is refused with a null,
and a command can be refused on a slot that it has not declared.

## Cost

Instructions for each command in `Session::advance`, by Callgrind: release build, one loop, `valkey-benchmark -n 32000 -r 5000 -c 1 -P 32 -d 100`, three runs each.
The controllers were paused, because they depose a node that Valgrind slows down.

| | Before | After |
|---|---|---|
| GET | 3,396 to 3,419 | 3,400 to 3,441 |
| SET | 6,474 to 6,566 | 6,434 to 6,515 |

## What the seeded test found

Twelve of fourteen model clients passed 10,000 seeds each at once.

- **Lettuce 6** repeats a self-redirected read at once, behind a write in flight, and saw that write. The redirect now refuses the slot's later requests, and waits for the end of the pipeline.
  That withholds replies for 50 ms, so its interval doubles up to 32 s until the topology changes. Sending none, as for ioredis 5, would leave it on a drained node until that stops.
- **redis-rb 4** repeated a write for one slot that followed a redirect for another. A MOVED now refuses all slots, with a redirect that may name the same node, which any library follows.
  The first guess was that `redis-cli -c`, which looks the same, would pay 50 ms for each redirect. It pays nothing, because only a further request on that connection waits.
  node-redis 4 shares its connection, so the same rule would let new commands overtake the redirected ones of healthy slots.
- Leaving out the wait for pending replies before forwarding caused no violation in 2,000 seeds, presumably because a handoff awaits them too, and a takeover stops forwarding.
  It stays, since the model has no scripts, whose messages also depend on it.
- Leaving out the late refusals caused none either, until the model let a deposed owner claim its slots again. So a safeguard that the test does not need is not thereby redundant.

With transactions, WATCH, scripts, partial requests, paused and stopping nodes and unawaited writes, it found more.

| Finding | Fix |
|---|---|
| A read between WATCH and MULTI got MOVED if its confirmation was fenced, or it could not be forwarded. The transaction then executed unwatched | UNKNOWNOUTCOME for that read |
| CLUSTERDOWN for an unconfirmed read, and TRYAGAIN for a key that was loading, scattered ioredis's writes without opening a retry window | Both open one |
| An owner failed while ioredis's requests were in a tunnel. The closed connection repeated those for healthy slots | The forwarding node awaits the takeover, and replies UNKNOWNOUTCOME |
| A self-redirect of Lettuce 6 was sent at once if the next request was forwarded, or after 150 ms while one waited. Its retry then joined the refused pipeline | It is withheld while requests remain, for up to 0.9 s |
| The required gap shrank during a partial request, so that redis-rs repeated a write after a gap of 23 ms | It shrinks only after the request is complete |
| A write that had waited in a deposed owner got MOVED unless that node had been paused | It gets UNKNOWNOUTCOME in either case |
| A node that fails just after a handoff, or while it forwards, makes libraries repeat writes on a healthy slot | None. The owner would have to tell a crash from a tunnel that its peer has closed, within ioredis's 100 ms |
| On a connection that stays busy for 100 ms, a gap below 50 ms can end a pipeline: 1 run in about 2,000, for Lettuce 6, and more for fred with two callers | None. Without the shrinking gap, callers that await no reply would get none |

## Removing safeguards

44 safeguards were removed from the state machine, one at a time, by a script that edits its source. The changes and their classification are model-made.

| Version of the test | Removals that it detects |
|---|---|
| With the new requests and faults | 17 |
| Also with random lease durations, writes that change nothing, idle clients, and a check that reads do not go back | 27 |
| Also with fixed sequences | 43 |

Random runs seldom need the last 16. Some only narrow a known issue, whose trigger the runs avoid. Others avoid an error, or back up another safeguard.
The remaining one was redundant, and is deleted: a failure pass searched the pending replies for a preceding write, which each reply records when it starts.
The hold after a handoff was removed for ioredis, because it [changed nothing](unawaited-writes.md).
