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
