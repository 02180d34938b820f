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

## Still slower after the first round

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

## Second round

**The Pub/Sub deficit was partly an artefact.** With messages of 1 KB, Valkey's log showed that it closed the subscriber at its output
limit, and it then published to nobody. The reactor, our suspect, was not changed. The suite now lifts that limit and fails a case that
loses a subscriber. Valkey may still buffer messages that Tercet has to send.

Thousand operations per second, with data on tmpfs, on a busy machine. A row marked * is one run of each binary, and the others are
medians of three alternating runs. The binaries differ in several changes, but a row names all that its case uses.

| Case | Before | After | Valkey | Cause and change |
|---|---|---|---|---|
| SINTER, 120 integers * | 16 | 113 | 160 | Each lookup scanned the packed set. It now gets a temporary hash table. Lowering its load factor from 0.5 to 0.12 gave 153 to 164, within the noise. |
| ZINTER of those sets | 16 | 125 | 60 | The same table |
| SDIFFSTORE of those sets | 9 | 66 | 74 | Insertion in numeric order was quadratic. A new set is sorted once. |
| HRANDFIELD 30 of 120; SRANDMEMBER -30 | 53; 61 | 287; 290 | 67; 160 | Each draw scanned the value. It is listed once. |
| PUBLISH with 1,000 patterns * | 26 | 375 | 12 | Patterns are indexed by literal prefix. |
| PUBLISH of 1 KB on 8 channels * | 215 | 410 | 232 | It no longer becomes an operation with a copy of its arguments. |
| SPUBLISH on 10,000 channels * | 140 | 437 | 216 | That, and one hash table with inline names in place of two B-trees. Not timed separately. |
| SET with 10 BCAST clients | 70 | 88 | 214 | `memcmp` with the empty prefix took 12%. Its pointer dangles, and a masked load from it is probably slow. |
| GETRANGE of 100 KB; GET in MULTI * | 16; 11 | 21; 19 | 11; 16 | A batch filled megabytes before its first send. It now ends at 128 KiB. |
| GET of 1 MB | 1.8 | 2.9 | 2.2 | One send instead of four. Moving the unsent bytes less often had given only 1.4 to 1.5 *. |
| SMEMBERS of 2,000 through Lua * | 1.0 | 1.8 | 1.1 | 14% was spinning on a lock whose holder was suspended on the same thread. Lua's string table also shrinks later. Not timed separately. |
| SUNION of 2,000 through Lua | 0.5 | 0.6 | 0.5 | With 4 connections it was twice Valkey's, so 50 alternating scripts were evicting each other's heaps. They now continue one at a time for 2 ms. |
| SCAN, one key per slot * | 242 | 328 | 325 | No future and no clock reading per slot. Not locking the slot after a page showed no gain above the noise. |
| RANDOMKEY, 8 keys * | 124 | 365 | 472 | It selects by rank in the bitmap of empty slots. |
| DBSIZE, 16,384 slots * | 0.39 | 0.44 | 15 | Prefetching. **No real gain.** |
| Sparse PFADD | 60 | 68 | 218 | One reallocation less, within the noise. It beat durable Valkey once the disk was not shared. |

Valkey has no persistence in this table. We expected the single send of 1 MB to delay other connections. Beside four such readers,
the median of a small GET fell instead, from 0.94, 0.97 and 0.66 ms to 0.42, 0.34 and 0.37.

Cached key counts would speed up DBSIZE only on an idle node: at 18 writes per slot and second, every count is stale. Not built.

### RENAME of 1M members

It did stall other slots. Their longest wait during each of four renames, in ms:

| Version | GET | SET |
|---|---|---|
| Before | 26 to 64 | 57 to 98 |
| The record is copied and checksummed on the offload thread | 10 to 46 | 61 to 101 |
| The sender also yields between fragments | 3.5 to 5.5 | 37 to 70 |

The sender had relied on a full socket to yield, and a fast replica never fills it. Writes still wait while storage checksums the
35 MB record and writes it to its WAL as one piece.

The first change had a bug, which the independent check found: the slot was unlocked before the reply was queued, so an invalidation
could overtake the reply, and a client cached a stale value in 2 of 100 attempts. A tracking connection now logs on its event loop.

An O(1) RENAME needs the members of a large value to be stored under an ID that does not change. That would take:

- a new effect that maps a key to an ID, and new versions of the run and backup formats;
- two dependent reads for each fetch, and a load that joins keys with members from another hash range;
- compaction that keeps an ID's members until no committed or pinned version refers to them;
- a rule for a rename of a key that is partly loaded, on the owner and on a handoff's target.

It would not help BITOP or the STORE commands. Fields could instead share one effect, which saves the repeated key and hash, about 40%
of the bytes, but leaves the ratio below 0.2. Neither was built.

## Third round: confirmed reads, and other sizes

The suite ran in zone mode with sizes that no earlier round had used: 300 keys of 200 elements of 90 B, and 20 keys of 3,000 elements of 300 B. The machine was busy,
so only ratios below a half count.

| Case | Ratio | Cause and change |
|---|---|---|
| GET of a long string | 0.03 | An artefact. A case's second round followed the writes, which had grown Tercet's values but not those of the peer without persistence. Reads now finish first |
| SCAN of 20 keys; of 300 | 0.01; 0.19 | Each empty slot's lease is checked, which takes 17 ns. **Not changed:** a whole scan pays 0.3 ms for that, and a check for each lease would need a second record of which slots are fenced |
| RENAME of 200 fields | 0.10 | **Not changed.** See below |
| XPENDING of 10 entries | 0.18 | It was charged for the whole stream, and changed threads. So were XINFO, the geospatial searches, and BITCOUNT and BITPOS with a range. They are now charged for what they visit |
| PUBLISH in MULTI or Lua | 0.24 to 0.31 | The pipeline waited for a task to publish each message. That task now first runs in the connection's turn |

A RENAME effect was considered again. Successors that follow only hot keys, a key's history, a restore of one hash tag and the change feed all apply a key's effects without any other key, so each would
need a second path. A rename logs what creating the value logged, so it at most doubles the cost of building a key and renaming it.

Afterwards, on the suite's new sizes, XPENDING had 1.35 to 2.9. PUBLISH in MULTI or Lua had 1.5 to 1.8 with large messages but for one case, and still 0.3 to 0.7 with small ones, which was not profiled again.
