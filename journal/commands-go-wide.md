# Timing every command family

## Problem

33 of 276 cases were slower than Valkey, from single runs beside five other clusters. The suite also lacked SCAN, Pub/Sub,
consumer groups, set algebra, SORT, functions and whole-key commands.

It now has 492 cases of 250 ms, and repeats a case three times if its first ratio is below 1.1. **The first wrong guess was the
list of slow cases.** On cores of their own, and with no change to the code, direct bitmap reads had ratios of 1.36 to 2.58 and
direct SETBIT 1.49 and 2.9. The real outliers were mostly commands that had never been timed.

## Changes

Thousand operations per second, with Valkey's in the same run. Each change touches only its own row's commands, but before and
after are separate runs on a busy machine, and the later binary also has link-time optimization and a new event loop. They were
not timed alternately, so differences below a factor of 1.5 prove little.

| Case | Before (Valkey) | After (Valkey) | Cause and change |
|---|---|---|---|
| SCAN, 8 keys on the node | 0.9 (356) | 490 (416) | It locked 16,384 slots. A bitmap now marks slots that were seen empty. Alone that gave 126; the rest is a tighter word search, one clock reading per time slice and no allocation per key. |
| SINTERCARD LIMIT 100 | 9 (92) | 118 (103) | It moved to another thread because its keys were large. The estimate now samples 1/32 of the work. |
| Dense PFMERGE | 17 (72) | 97 (52) | It logged 12 KB even if nothing changed. Now only changed 128-byte blocks. The later case has a second source. |
| Sparse PFMERGE, in MULTI | 26 (27) | 97 (36) | It tested 16,384 registers one by one. Now it compares blocks with the destination's. |
| PFCOUNT of two keys, sparse, in MULTI | 73 (109) | 248 (162) | The histogram skips zero words. |
| XREADGROUP, small stream, in MULTI | 38 (37) | 94 (39) | Each write copied the stream and its groups' B-trees for committed reads. Reads of such a stream now wait for the commit, as they do for a large one. |
| HTTL, 10,000 fields | 302 (419) | 457 (337) | Every access descended the deadline tree. The earliest deadline is cached. |
| SINTER, 2,000 members | 5.4 (7.5) | 5.0 (4.3) | Lookups are prefetched in batches of 32. **No gain was shown**: only Valkey's figure moved. |

The offload estimate had more errors of the same kind: an intersection costs its smallest source, a destination costs nothing,
and a score range is now counted in O(log N). A bounded range of millions of members used to run on the event loop.

## What lost

A histogram with one pass per register value was expected to vectorize (49e4fa2). It did not: PFCOUNT fell from 62 to 33 thousand
per second. Microseconds per histogram, with AVX2:

| Elements | 8 scalar counters | The same, skipping zero words | A pass per value, in byte lanes |
|---|---|---|---|
| 100 | 6.0 | 0.9 | 43 |
| 700 | 11.5 | 2.1 | 57 |
| 100,000 | 5.2 | 5.6 | 105 |

## Still slower

**RENAME** is O(N): 24 to 42 ms for 100,000 members and 271 to 468 ms for 1M, against Valkey's O(1). COPY of the same 1M takes
237 to 335 ms, against 763 to 905. An effect must apply without any other key, because a takeover fetches keys one by one.

| Option, not built | Why not |
|---|---|
| A rename effect that storage resolves | Each replica still rewrites the members under the new key hash, and a handoff's target or a backup would need the source key. |
| Members under an object ID that the key points to | Each fetch takes two lookups, a hash range no longer holds its keys' members, and compaction needs reference counts. |

**Sparse PFADD** logs the whole sketch. A splice effect would log about 10 bytes, but needs a new version of every format.
Logging the shifted suffix halves the bytes, but such deltas accumulate in storage, where replacements supersede each other.

**Pub/Sub** of 1 KB was 1.18 and 1.39 times Valkey's in the first run, and 0.72 and 0.61 in the last. The suspect was the mailbox's new
preallocation, but its profile shows no allocation cost. Kernel wake-ups rose from 5% to 12% with the reactor, which serves the
subscriber after every round. With another subscriber program the new binary was the faster (471 and 488 against 284 and 367), so the
cause is not settled.

## Commands that block

400 connections in BLPOP, fed by 50 that RPUSH, with data on tmpfs: 11.0, 12.9 and 12.9 thousand per second, against 12.6, 8.7 and
7.6 for durable Valkey, alternately. The suite has only BLMOVE that finds an element.

## Outside the suite

27 more steps were added to the `handler_costs` example (1ade1f5), among them LINSERT, LREM, SPOP, ZPOPMIN, XAUTOCLAIM, XDEL and
LCS. It then printed nothing within two minutes, twice. A profile of its first 25 s had no function above 4%, and the slow step
was not found, so the steps were removed.

The same steps were then sent to a running node and to Valkey, on one core, and compared by `INFO commandstats` (one or two
runs). None is slow enough to explain the two minutes. LINSERT, LREM, XDEL, XAUTOCLAIM, XTRIM, ZDIFF and HKEYS were faster than
Valkey's, and LCS and ZINTERSTORE within 25%. **GETRANGE of about 100 KB took 217 and 251 µs, against 38 and 46**, in pipelines of
500. That is not profiled; the growth of the output buffer is the suspect.
