# The speed of background loading

**Problem.** At peak load, a slot with 14M distinct keys was resident after 12.7 s. The target is 5 s and the limit
10 s. A scaled-down list tail took 4.6 s, and a sorted set of 30M members 7.8 s.

Unless stated, the figures here are from 3 compute and 3 storage nodes on 8 cores of a machine whose other cores and
disk were busy. CPU time varied by up to 1.5x between equal runs. [performance-first-release.md](performance-first-release.md#takeover) has the reference cluster.

## Roofline for 14M keys (1.9 GB of effects)

| Step | Rate | Time |
|---|---|---|
| Disk, shared by the replicas | 1.9 GB/s idle; 0.7 to 0.8 GB/s beside other writers | 1.0 to 2.7 s |
| First touch of 2.2 GB, 8 threads | 1.6 GB/s | 1.4 s |
| Checksums, merge and sending | 0.3 µs per key | 4 CPU-s, on three nodes |
| Receiving and building entries, page faults included | 0.5 to 0.7 µs per key | 7 to 10 CPU-s, or 1.1 s on 8 threads |
| Index inserts under the slot's lock (from the profile) | 0.1 µs per key | 1.3 s, serial |

The steps overlap, so the bound is 1.4 to 2.7 s. **We expected a CPU problem and were wrong**: no loading function had
more than 3% of the profile, and the old code loaded 7M keys in 1.8 s when nothing disturbed it. That leaves the pacer,
which fell towards 64 MB/s whenever commits were slow. The scans themselves made them slow.

## Scans delayed the WAL

The disk has one queue. Three synchronous 4 KiB writers beside direct readers, 1.2 s each, one run:

| Readers | GB/s | WAL write p50 / p99, ms |
|---|---|---|
| None | | 0.6 to 0.9 / 5 to 6 |
| 8 x 512 KiB (the old scans) | 0.84 | 18 / 43 |
| The same in the idle I/O class | 0.30 | 5.4 / 18 |
| 3 x 512 KiB | 0.66 | 6.7 / 23 |
| 3 x 256 KiB | 0.77 | 2.1 / 11 |
| **3 x 128 KiB** | 0.64 | 1.6 / 6.8 |
| 1 x 256 KiB | 0.33 | 1.8 / 9.2 |

Latency follows the bytes in flight, and bandwidth hardly does. So the bytes in flight are now limited, not the rate:

- All scans of a storage node share one read of 128 KiB (`--scan-read-size`). A block that crosses the end of the buffer
  is no longer read twice, which would have cost about 8% at this size.
- A scan's socket has a fixed receive buffer of 256 KiB.
- The pacer's floor rose from 64 to 600 MB/s, so that slow commits with another cause cannot break the 10 s limit.

These three were measured together. With little other load they cost time: 7M keys took 1.8, 2.2 and 2.3 s, against 1.8 s
before. With all of loopback shaped to 290 MB/s (`tc tbf`), where the floor has no effect, one run each:

| | Load time | Other slots' write p99 in each second, ms |
|---|---|---|
| Rate limit only | 5.3 s | 197, 237, 88, 66, 145 |
| Limits on bytes in flight | 4.0 s | 35, 82, 38, 25 |

The median read there was slower (5 to 13 ms, against 0.5 to 4), because the link now stays full.

Two small CPU changes showed no gain above the noise: a key that only one section has bypasses the reducer, and
installing a segment skips three lookups per key.

## Detection time grew with the data

Peers detect a crash by closed connections, and Linux closes a process's files after it has unmapped its memory. A killed
process with 4 KiB pages closed a socket after 0.22 to 0.52 s at 1 GB, and after 1.3 to 3.2 s at 4 GB. Small nodes hid
this behind the 0.45 s lease wait.

| Option | Verdict |
|---|---|
| A shorter silence timeout | More false takeovers |
| Lease sockets in a thread with its own file table | That thread may be the last to exit, and clients' sockets stay open |
| **A child that shares the address space** (`CLONE_VM`) and exits when a pipe closes | The node's exit only drops a reference |

From the kill to the claim, for a node with a sorted set of 15M members: 0.75, 0.59 and 0.72 s before; 0.04, 0.06 and
0.05 s after. The later build also has its slabs in huge pages, which are freed faster; the two were not separated.
The OOM killer and `cgroup.kill` end both processes, and then the old delay can return.

## A queue's log did not shrink

The reducer cancelled pushes against pops within windows of 8 MiB. The benchmark's queue holds 10 MB, so no element was
pushed and popped within one window, and a takeover folded the whole log on one thread. The reducer now keeps what
remains, up to 32 MiB, and cancels again whenever that has doubled. A 1 GB tail was then resident 0.8 s after the
kill (worst of three: 0.9 s). A queue with a larger backlog is still folded from all its pushes since the checkpoint.

## Large sorted sets

The old build collected all elements, sorted them in one array, and then read each member at a random address. The new
one sorts runs of 32,768 elements as they arrive, and builds leaves from partitions that fit in the cache.

| | Old | Sample sort |
|---|---|---|
| 30M members, build only (`cargo bench -p tercet-data --bench structures -- load-sorted-set 30000000`) | 2.4, 2.7, 2.5, 4.3 s | 2.5, 2.0, 3.0, 2.7 s |
| 15M members in a takeover, after the last byte | 1.56, 1.11, 1.84 s | 0.69, 1.15, 1.17 s |
| The same, in all | 2.68, 2.15, 3.22 s | 1.91, 2.72, 2.78 s |

We expected half the CPU time. The build alone is no faster beyond the noise. The gain is that part of it overlaps the
transfer, which matters when the disk or the pacer limits that. The last row also includes the smaller disk reads.

A claimant now lists its slots' large keys and starts those at once, instead of when a scan reaches them, because their
commands get `TRYAGAIN` meanwhile. This was not measured by itself.

## Loader threads and event loops

Seconds for which the surviving event loops waited on a run queue while 7M keys loaded, on 8 saturated cores:

| Loading threads | Run-queue wait | Load time |
|---|---|---|
| **nice 15** | 1.42, 1.98, 2.15 | 1.8, 2.8, 2.7 s |
| `SCHED_IDLE`, set with `chrt` | 0.76, 0.72, 0.94, 1.36 | 2.2, 1.8, 2.9, 2.9 s |

`SCHED_IDLE` halves the wait, but read p99 stayed at 2 to 12 ms (nice: 3 to 23 ms). It was not adopted. It has a twelfth
of the weight of nice 15, so on a node that retries saturate, the load that would end those retries would barely run,
and a loader that holds a slot's lock would keep it longer. On storage it also implies the idle I/O class.

Loaders took a slab class's lock for every 15 entries, and event loops block on the same lock. A thread now owns a new
page whole. This was found by reading the code and was not measured by itself.

## Resident memory at the limit

Two survivors with `--max-memory 370MB` took over 988 MB of `game` data at 50,000 ops/s. Their RSS went from 416 MB to
at most 470 MB in four samples over 27 s, and no reply was wrong. Evicted and fetched values have the same sizes there,
so blocks are reused.

That fails when the sizes change. A node with a limit of 200 MB was filled with 300 B values, and then received 1,500 B
values in steps of 60 MB (the last: 120 MB). Eviction is in hash order, so it thins all pages and empties none:

| RSS in MB, one run each | Full | Step 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Eviction only | 293 | 365 | 423 | 489 | 347 | 361 |
| With defragmentation | 297 | 369 | 341 | 346 | 362 | 374 |

The growth equals the limit, which at the default of 70% of RAM is an OOM kill. Counting free blocks against the limit
was rejected on paper: it would evict nearly every value before a page became empty. The evictor now moves entries from
sparse pages to the page that is being filled, once free blocks have grown by 10% of the limit. The nodes of large
collections are not moved.

## On the reference cluster

With all changes together (f635c2a), at peak load, as the median (worst) of five: 14M keys were resident after 4.20 s
(4.40), and 30M members after 3.35 s (3.56). Nodes with 1, 8 and 33 GB served again after 0.52, 0.59 and 0.63 s.

4.2 s is 1.6 to 3 times the roofline. The claimant received about 480 MB/s, which is below the pacer's floor, so the
single 128 KiB read per replica is the likely limit. That is unconfirmed: on the busy machine 6M keys took 4.8, 3.0 and
1.7 s with 128 KiB and 6.9 and 2.2 s with 256 KiB, and a run with 512 KiB on the reference cluster did not finish.

Loading still harms other slots. Their read p99 over 4 s was 11 ms after a plain crash, 67 ms with 1 GB more and 211 ms
with 8 GB. Those runs were not profiled. Five claimants run 40 loader threads on the cores of the event loops, and the
higher floor lets them take 3 GB/s together, so this may be the price of that floor. A high floor only for large
slots and keys was worse; `takeover-load-window.md` has that, and the window that replaced the pacer and the fixed buffers.
