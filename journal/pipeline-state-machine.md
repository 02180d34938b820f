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
| `CommandError` is the cause of a refusal | A second enum | Causes already pass through `?` from the command handlers. The choice of error is one function either way |
| The retry of a self-redirected read stays in the session | In the crate | It is shared between two connections, which needs atomics |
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
- **redis-rb 4** repeats a write for one slot that follows a redirect for another. Not fixed. Refusing all slots after each MOVED needs 50 ms for the end of the pipeline, and
  the library is recognized only by its lower case, so `redis-cli -c` would pay that for every redirect. Libraries that retry correctly would get errors for healthy slots.
- Leaving out the wait for pending replies before forwarding caused no violation in 2,000 seeds, presumably because a handoff awaits them too, and a takeover stops forwarding.
  It stays, since the model has no scripts, whose messages also depend on it.
- Leaving out the late refusals caused none either, until the model let a deposed owner claim its slots again. So a safeguard that the test does not need is not thereby redundant.
- Of nine changes made by hand to the state machine itself, the seeded test caught three. Unit tests were added for two more: the timeouts, and the renewal of a refusal of all slots.
  It misses the scope of a running write, the withheld last byte, the suspension of forwarding after a redirect, and the forwarding of the rest of a pipeline.
