# Scaling to 8 event loops

**Problem.** 80/20 GET and SET at depth 16 scaled 3.6 times from 1 to 8 event loops, and the node kept only 5.9
cores busy.

## The idle time

Nearly every pipeline has a write, so the closed loop's 16,000 operations pass through the event loop, the
replication thread, a storage node and its disk in each cycle. At 3.7M operations per second, a cycle would have to
take 4.3 ms.

The first guess was the replication thread, which was 65% busy. It took each record through three clones, three
queues and three copies. It now queues a run of records as one shared slice, and event loops compute the checksums
(a3d2ca9). With the [prefetch changes](performance-cache-misses.md) of that commit, that saved CPU time and **gained no
throughput**. Removing the disk did. A quiet machine, runs of 4 s:

| Variant | Thousand ops/s | Compute µs | Storage µs | Disk writes, MB/s |
|---|---|---|---|---|
| 8301129 | 2,278, 2,219, 2,262 | 2.85, 2.79, 2.62 | 1.32, 1.17, 1.21 | 1,067-1,143 |
| a3d2ca9 | 2,296, 2,275, 2,107 | 2.49, 2.47, 2.66 | 1.14, 1.21, 1.20 | 998-1,118 |
| with batches due at 24 KB per loop, instead of 256 KiB | 2,239 | 2.55 | 1.18 | 1,074 |
| with 4,000 connections | 2,652 | 2.66 | 1.05 | 1,201 |
| with those batches, and storage on tmpfs | 3,324 | 2.35 | 1.67 | 0 |
| **with a memtable of 256 MiB** | 3,105 | 2.42 | 0.82 | 978 |
| with that memtable and those batches | 3,157 | 2.35 | 0.79 | 989 |

Three replicas shared a disk, and each flushed 64 MiB twice a second, with 12 records per slot. WAL writes
competed with those flushes and their checkpoints. The smaller batches were removed in 2bdd2c0.

## A memtable that grows with the record rate (b66ab13)

A larger fixed memtable would cost RAM, disk space and recovery time on every node. So it is multiplied by 2 to 4 only
at 280,000 to 560,000 records per second, which is 9 to 19 times a node's peak load. The least garbage budget grows
with it, to 1 GiB. The rate of records decides, and not that of bytes, because the saving is in the work per slot.

Runs of 10 s, alternately: 2,108, 1,954 and 1,998 thousand operations per second at 8301129, against 3,053, 3,066 and
2,841 at 3b23015. The latter also has [PGO](performance-compiler.md) and a new compaction policy.

## The limit

Thousand operations per second at 3b23015, one run each except for the last row:

| Load | 1 loop | 8 loops | Ratio |
|---|---|---|---|
| GET only | 983 | 6,522 | 6.6 |
| 80/20, eight nodes of one loop, which share nothing; tmpfs | 655 | 3,636 | 5.6 |
| 80/20, 4,000 connections; 8.4 cores busy | 655 | 3,489 | 5.3 |
| 80/20, 1,000 connections; 6.8 cores busy | 655 | 3,053 | 4.7 |

Eight separate processes also need 2.11 µs per operation instead of 1.55, so most of that increase is the machine's
and not that of shared cache lines. With them, and without a disk, the ratio is still under 6.5. The rest is commit
latency. At this commit tmpfs no longer helps (2,856), because its copies run on the append thread. Overlapping
that thread's CPU work with its WAL write was not built; the third row bounds its gain at 14%.

## Coalescing under load

The replies of a pipeline waited at most 5 ms for its commit, after which they took several sends. That added work
exactly when commits were slow. The limit now grows by three times the mean commit latency, up to 20 ms. It was not
measured by itself.
