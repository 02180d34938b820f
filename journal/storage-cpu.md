# CPU time of a storage node

**Problem.** Three durable copies cost 5.5 µs per `game` operation at depth 1 and 2.6 µs at depth 16, which is
over 4 µs per record and replica. The depth-16 target allows 2.9 µs per operation for the whole system.

**Method.** 3 compute nodes of one event loop, 3 storage nodes and 2 generator threads on 6 or 7 cores; 500
connections, closed loop, runs of 4 to 8 s. `game` has 250,000 players, and SET has 500,000 keys of 256 B. Figures
are nanoseconds of a thread's CPU time per record and replica. Builds and other benchmarks used the other cores and
the disk, and one binary varied by up to 1.6x between runs. The compute nodes' time is shown as a gauge of that noise.

## Roofline

One durable write, from `cargo run --release -p tercet-bench --example wal_roofline`, one run, as CPU µs (median latency in µs):

| Size | `pwrite` | `pwrite`, huge page | io_uring | io_uring, huge page |
|---|---|---|---|---|
| 4 KiB | 49 (322) | 62 (325) | 41 (342) | 49 (334) |
| 32 KiB | 64 (320) | 75 (355) | 50 (350) | 47 (335) |
| 256 KiB | 94 (433) | 73 (424) | 70 (579) | 53 (466) |
| 1 MiB | 173 (1,300) | 82 (782) | 160 (1,500) | 86 (901) |

The disk has a write-back cache and no FUA, so a durable write is a write and a flush: two exits to the hypervisor
and two sleeps. io_uring saves the process one sleep, but a kernel worker that is not counted here does the flush, and
latency was higher in 7 of 8 pairs. The WAL keeps `pwrite`, and its frame buffer is now a huge page (2e89ffc).

A group commit also needs a wake-up, and a receive and a send (4 to 18 µs) for each of three connections: about
100 µs in all, by addition. A record needs two checksums and at least three copies. At the idle machine's 12.8 GB/s that
is about 0.1 µs for 317 B. With the batch sizes that were observed:

| Load | Records per batch | Bound per record | Append thread, before | Kernel's share, after |
|---|---|---|---|---|
| `game`, depth 1 | 25 | 4,100 | 12,700 | 68% |
| `game`, depth 16 | 258 | 450 | 3,600 | 49% (at d26264f) |
| SET, depth 16 | 3,200 | 130 | 1,800 | 25% (at d26264f) |

So at depth 1 the cost is the number of batches, which only the sender can lower without adding latency: only it
knows that its event loop is saturated. A delay on the storage node was rejected without being built, because peak
load (30,000 records/s per node) and saturation at depth 1 (53,000) look alike from there.

## The profile

The guess was checksums and system calls. Checksums were under 2% in `game`. The top entries were stalls on memory: applying a write to
its slot and memtable (11%, plus 8% for copying and `realloc`), and the replica's slot state before and after the WAL
write (5% and 7%). The second pass touches what the first touched a millisecond earlier, and still misses. The thread
sleeps in between, and presumably wakes on a core with other cache and TLB contents.

## Changes

Three alternating runs each. `game` flushes and compactions fell into some runs and not others, so only its append thread is shown.

| Version | `game` d16: append | SET: append | SET: flush | SET: all threads | SET: compute |
|---|---|---|---|---|---|
| Before (e7b9fd2) | 4,087, 2,448, 2,455 | 1,533, 2,078, 1,863 | 850, 1,216, 1,067 | 2,842, 3,774, 3,254 | 2,173, 3,209, 2,858 |
| A | 2,144, 1,708, 2,640 | 1,029, 1,157, 989 | 663, 775, 762 | 2,229, 2,203, 2,414 | 2,079, 2,400, 2,311 |
| B | 1,834, 1,925, 2,688 | 929, 1,009, 1,224 | 856, 951, 1,350 | 2,246, 2,049, 2,758 | 2,219, 2,634, 3,411 |
| Before, second series | | 2,263, 2,157, 1,974 | 1,292, 1,203, 1,158 | 4,206, 3,937, 3,558 | 3,461, 3,291, 3,101 |
| C | | 1,148, 1,094, 932 | 1,009, 970, 775 | 2,322, 2,361, 1,906 | 2,422, 2,290, 1,995 |
| D | | 932, 1,412, 1,433 | 730, 1,160, 1,183 | 1,868, 2,888, 2,936 | 1,786, 2,629, 2,748 |

- **A (d26264f): a queue per 64 slots.** The append thread no longer touches slots. A reader applies its group's queue,
  and the flush thread applies any queue over 2 MiB. Pages are recycled, which cut page faults in `game` from 1,200-4,300 to 450-870 per second. The maintenance thread
  no longer locks every slot four times a second (52-121 ns before, 18-39 after). This is the one clear gain.
- **B (3f495c2, 70fe6f5, 0d5b6cc): one incoming queue before those,** because a small batch still touched one cold page
  per record (7% of the append thread, now 0.5% at depth 1). Also two copies fewer in a flush, and prefetching only the hot
  part of the replica's state. Work moved off the latency path; the total is within the noise of A.
- **C (69062c0): the [compaction policy](storage-amplification.md)** and the huge page. The compute node changed too.
- **D (bc7d43b, 026a649): three more copies removed.** The flush reads the queues in place, a large batch skips the incoming
  queue, and records are gathered straight into the frame. CPU time did not fall, and is about 10% higher relative to compute: the misses moved
  from `memcpy` to the next reader of the bytes. But flushes now keep up (16 to 27 per run against 11 or 12), and
  RSS per node fell from 283-341 MB to 251-266 MB, so it was kept. A prefetch in the flush followed (a81ecfd); it was not measured alone.

`_RJEM_MALLOC_CONF=thp:always` gave nothing in one run of each load.

## Compression (commit aad105f, removed in 6a055f6)

LZ4 is 35% of a `game` checkpoint. On 24 MiB of its blocks, median of three runs:

| Codec | Size | ns per byte |
|---|---|---|
| **lz4_flex** | 0.624 | 1.67 |
| liblz4, acceleration 1 | 0.610 | 1.91 |
| liblz4, acceleration 4 | 0.653 | 1.31 |
| liblz4, acceleration 8 | 0.686 | 1.14 |
| liblz4, acceleration 16 | 0.768 | 0.73 |
| zstd, level -5 | 0.615 | 2.00 |
| zstd, level 1 | 0.493 | 4.29 |
| none | 1 | 0 |

Acceleration 16 would save a fifth of a checkpoint's CPU time, and add 23% to the disk space and to what a takeover reads. By
calculation, no compression would break the 2x disk target. lz4_flex stays. On incompressible SETs, the existing backoff holds it to 1% of a flush.

## What remains

No function of Tercet has more than 3% of the append thread at depth 1. Sleeping and notifying the disk take 30%.
Leases, reports and timers cost under 1% of a core per node. The replica's slot state is still 17% of the append thread for
pipelined SETs. Acknowledging a whole batch instead of each slot would remove part of that, but it changes the protocol, and was not built.
