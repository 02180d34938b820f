# Sessions: a synchronous hot path, and futures for everything that waits

## Problem

A GET must cost one read, one write and no allocation. The same connection must also be able to wait
for a slot lock, a lease, a handoff, a fetch, a blocking pop or the controller, while its earlier replies
still go out and a disconnection is still noticed.

## Options

The first two were rejected by reasoning and not built.

1. **Retry from the input buffer.** A command that must wait stays unconsumed and is parsed again on each
   wake-up. Commands with progress (KEYS, EXEC, a script) each need a hand-written state machine.
2. **One async function per connection.** The arguments then borrow the read buffer across waits, so each
   connection needs its own, and the future is as large as the largest command's.
3. **Chosen: both paths.** A data command whose slot is ready executes synchronously, from the thread's read
   buffer into a pooled reply buffer. Anything else is copied into a boxed future, which owns the session
   state until it completes. MULTI, EXEC, WATCH and EVALSHA therefore cost two allocations each.

An operation is never cancelled, because a script may be half executed. Its waits check for a closed
connection instead.

## Smaller decisions

- **Writes need the lease too.** Whether a write logs anything is known only afterwards. Checking first also
  gives a resumed, deposed owner's clients MOVED instead of UNKNOWNOUTCOME.
- **Any pending reply selects the latest view**, not only one for the same slot. The read's reply is queued
  behind that reply anyway, and the test is one comparison.
- **The writer executes blocked commands**, under the lock that it holds. Waking them to retry would let a
  later LPOP take the element, and wake every waiter for each push.
- **Invalidations are sent at execution, and tracking connections read the latest view.** With committed reads,
  a client would cache the old value again between the invalidation and the commit.
- **PUBLISH waits for the connection's earlier commits.** Otherwise a subscriber to a pipelined SET and PUBLISH
  reads the value from before the SET. Alternating the two in one pipeline costs a commit per pair.
- **A batch's ready replies wait up to 5 ms for the rest**, since a second send costs 4 to 18 µs. A read that
  precedes a write in one packet pays the write's latency. The gain was not measured by itself.
- **Writes wait up to 2 s for eviction before OOM.** They were refused at once at first, and a test with data ten
  times the memory limit then failed in one run of six, just after its slot had loaded.
- **Commands are timed with the cycle counter**, one reading each, so that SLOWLOG and INFO are true while the
  clocks are read once per batch.

## When a refused pipeline ends

RESP does not mark the end of a pipeline. The first rule forgot all refusals once the connection was idle, or
500 ms after the first one. A check of the promises broke it with RPUSH, a BLPOP of 2 s and another RPUSH in one
packet: the first got TRYAGAIN and the second executed. A refusal now expires only at a moment when all
received input has been dispatched, and 500 ms after its error was sent. A script that is rolled back with
TRYAGAIN counts as a refusal too, which it did not at first.

## Measurements

All on a shared machine with a load average of 35 to 85 on 32 cores, one compute node with one thread.

- 10,000 connections that each sent one GET added 1,936 bytes of RSS each. Idle CPU was 0.9% of a core with
  and without them (dev profile, one run of 10 s).
- `perf record` of a release build under `tercet-bench run --players 400000 --leaderboards 1
  --leaderboard-members 1000000 --connections 192`, before any tuning. At depth 1 the kernel had 61% of the
  samples. At depth 16 it had 23%, the table lookup 12% and taking the slot's lock with its checks 9.5%.
  We had expected 16,384 slot headers to stay in the cache; the profile suggests that they do not.
- Transparent huge pages through jemalloc, same load at depth 16, compute CPU only: 138 to 187 and 168 to 175
  thousand operations per CPU-second in two pairs of runs, and 11% more RSS. That is too noisy to decide on.

## A test that raced with SIGSTOP

The test of unconfirmed writes pauses two storage nodes, sends INCR, and expects a following SETNX to be
refused. Once, SETNX returned 0. That is correct if the INCR had committed, and the test did not wait for the
signal to take effect: over 1,500 signals, stopping took 0.19 ms at the median, 4.7 ms at p99 and 7.3 ms at
worst, longer than a commit. The logs could not confirm that explanation. The test now waits until every
thread is stopped, and its assertions are unchanged.
