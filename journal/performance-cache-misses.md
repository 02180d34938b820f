# Cache misses

**Problem.** At depth 16, 23% of the compute profile was in three functions that do little but follow
pointers: `find_key`, `try_admit` and `advance_commit`. On storage, per-slot state took 20%. The virtual machine
has no hardware counters, so misses are inferred from samples. The method is that of
[performance-batching.md](performance-batching.md); figures are CPU µs per operation.

| Change | Before | After | Kept |
|---|---|---|---|
| Prefetch a pipeline's slots, buckets, entries and members in steps (with staging) | 5.7, 6.0 | 4.8, 5.3 | yes |
| Storage: prefetch a batch's slots and memtable ends; inline epoch history | 4.6, 4.8 | 3.4, 3.7 | yes |
| Depth 1: read all ready connections, prefetch, then execute (51ef02c, removed in 6b1eea7) | 18.8, 18.7 | 18.7, 18.1 | no |
| INCR: free undo records in prefetched batches; no hash table for one key; compact slot cells on huge pages | 5.8 | 4.6 | yes |
| Huge pages for the whole heap, depth 16 | 4.9, 5.1 | 4.4, 4.6 | optional |
| The same, depth 1 | 18.8, 18.4 | 17.2, 17.0 | optional |
| Fat LTO with one code generation unit | 7.0, 6.3 | 6.4, 6.5 | no |

The INCR and LTO rows come from an overloaded machine. Executing MULTI without an operation was not measured.

**The gains did not carry over to the reference cluster.** There, `game` at depth 16 went from 115k (113k to
127k) to 123k (123k to 126k) operations per CPU-second, which is within the noise. The cause was not found.

Huge pages (`_RJEM_MALLOC_CONF=thp:always`) are off because they added 110 MB of RSS per compute node, and saved
nothing at 50,000 operations per second. Turn them on for large, saturated nodes.

## One hot slot

Prefetching first made ZREVRANK on one 5M-member key slower with two event loops: 447k per second, against 610k
for `baseline`. It needs the slot's lock, and holds it for longer than the other loop was willing to spin.

- Repeating a prefetch that found the slot locked (df5aae1) changed the profile, but not the throughput.
- Spinning 1,500 times instead of 200, in three simultaneous runs:

| Spins | ZINCRBY, k/s | p99, ms | ZREVRANK, k/s | p99, ms |
|---|---|---|---|---|
| 200 | 210, 188, 214 | 189, 185, 175 | 638, 526, 428 | 80, 105, 132 |
| **1,500** | 287, 228, 225 | 95, 125, 129 | 505, 696, 564 | 49, 35, 38 |
| 200, one event loop | 215, 218, 227 | 104, 123, 106 | 541, 490, 448 | 46, 46, 49 |

A second event loop adds little, since the slot's lock serializes the work.

Later, ZINCRBY got three more prefetch steps, for the path to the new score (e9f2d1e). That alone gained almost
nothing, because the two loops took the lock in turns, one command each, and every command fetched the tree's upper
levels from the other core. A pipeline now keeps the lock between its consecutive commands, for at most 32 lookups,
and a waiter spins for about 100 µs (49cf9dd). Thousand ZINCRBYs per second on 2M members, in three simultaneous
runs on a busy machine:

| Before | Prefetching the target leaf | Also keeping the lock |
|---|---|---|
| 177, 197, 134 | 179, 204, 147 | 223, 219, 179 |

Two changes followed the profile and were not measured by themselves. A rank lookup requests 5 of a leaf's 22 cache
lines (72fe4e9). A table keeps the oldest LSN and a 64-bit key filter of its undo records (efd3b2f); reading those
records was 2% of the profile on 8 threads.

## Prefetching in bursts (a3d2ca9)

Prefetch instructions themselves were 10% of the profile on 8 threads. The guess was that the slot locks between
them serialized their page table walks. A C loop that prefetches and then reads four lines at each of several random
addresses in 4 GiB showed that distance matters, and not locks (ns per address, one run, busy machine):

| | 4 KiB pages | Huge pages |
|---|---|---|
| No prefetch | 910 | 719 |
| 16 in a tight loop | 122 | 89 |
| 16, each between two atomic instructions | 146 | 99 |
| 64, with 250 other instructions between them | 619 | 329 |
| 2,048 before the first read | 367 | 412 |

So a prefetch that misses the TLB appears to block retirement, and walks overlap only within the reorder buffer.
The writer and the replica had used the last form. Three versions followed:

1. The writer queues runs of records; long batches are prefetched a few items ahead; a lookup skips a locked slot
   until no other is left; the next slab block is prefetched; three undo histories per slot need no hash table.
2. Each step queues its addresses, and they are issued in one loop.
3. The `Option` around a slot's table kept its discriminant in a niche at byte 384, past the 256 bytes that a read
   prefetched. The disassembly showed it, after a line with only `as_mut` had 2.4% of the profile.

| Compute µs, busy machine, tmpfs | Before | 1 | 2 | 3 |
|---|---|---|---|---|
| SET, depth 16, alternately | 9.23, 9.25, 9.21 | 5.68, 5.50, 6.33 | 6.57 | |
| GET and SET, 1 thread, simultaneously, sorted | 2.92, 4.29, 4.32 | 3.18, 3.87, 3.95 | 2.75, 3.97, 4.04 | 2.64, 2.93, 3.48 |

**A quiet machine showed much less.** All three together took SET at depth 16 from 6.04-6.15 to 5.18-5.59 µs, and `game`
at depth 16 from 4.13-4.56 to 4.05-4.23. In one run each they gained nothing on one thread (1.75, 1.74) or at depth 1
(17.4, 17.8), and ZINCRBY fell from 342k to 314k per second. Idle times for keys were added between those commits.
Huge pages for the whole heap again gained nothing in three cases.

A hot slot is now unlocked while a burst is issued, and a branch is searched in two rounds of independent loads
(b66ab13). Neither was measured by itself.

## Compression

LZ4 was 16 to 24% of a storage node's profile just after the preload, so replacing it looked worthwhile. In
`engine_benchmark game` it made no difference (CPU ns per record, one simultaneous run; not committed):

| | Flush | Compaction | Run files, MB |
|---|---|---|---|
| None | 506 | 409 | 266 |
| **`lz4_flex`** | 493 | 390 | 250 |
| liblz4 | 516 | 384 | 250 |
| liblz4, acceleration 8 | 505 | 395 | 253 |

That benchmark's data hardly compresses, so most blocks skip LZ4. Checkpoints of large sorted sets may differ.
