# Tail latency of a healthy cluster

**Problem.** With 1 ms between zones, the reference cluster at peak load had read 0.13/11/39 ms and write
2.99/19/49 ms (p50/p99/p99.9), against p99 targets of 0.5 and 3 ms. This had been attributed to hypervisor steal
without a trace. That was incomplete: runs with 0.1% steal were as bad. There were four other causes.

**Method.** *Small* runs have one compute node with two event loops at 55,000 operations per second, which is the
load of the reference cluster's busier nodes. They had 9 to 12 cores of a machine whose other cores and disk were
in use, so only large effects count. *Full* runs are the reference cluster on an otherwise idle machine, one run
each. Traces are from `perf record` on the `sched_switch`, `sched_waking`, `block_rq_issue` and
`block_rq_complete` tracepoints.

## 1. Server threads waited behind the benchmark's threads

In 3 s of a small run, event loops and append threads waited over 1 ms for a core 139 times. At the end of 130 of
those waits, at least one permitted core was idle. The kernel had queued the woken thread behind an append thread
or a busy-polling generator or proxy thread, and the latter run until the next 4 ms tick. The probable mechanism is that
the search for an idle core shortens as the machine gets busier; 16 polling threads and 12 cores of servers make
it 87% busy. That would also explain why the proxy added more than its delay.

| Small run, ms | Read p99 | Write p99 | |
|---|---|---|---|
| Unchanged | 4.9, 5.9 | 15, 11 | |
| 100 µs scheduler slices (`sched_setattr`) for serving threads | 61, 4.5 | 71, 9.7 | no gain |
| Three event loops | 13, 66 | 24, 80 | more collisions |
| Four event loops and a replication thread | 5.9 | 15 | no gain |
| Event loops poll for 2 ms before they sleep | 0.54, 0.82 | 5.3, 4.7 | 2.0 cores instead of 1.6 |

Polling helps because a thread that never sleeps is never placed. But it spends a fifth more CPU time on a
problem that the benchmark causes, since no deployment runs its clients and its network on the servers' cores. So
`--pin-threads` gives the busy threads cores of their own, and the servers are unchanged. These variants were
patches of a few lines and were not committed.

| Full run, median second, ms | Read p99 | Write p99 |
|---|---|---|
| Not pinned | 1.3 | 5.9 |
| Pinned | 0.4 | 5.4 |

Both still had the discards of section 3, and in the second, one zone was on loop devices. Three event loops per
node do not fit: they leave five cores for the generator, which then saturates (read p99 96 ms).

**Keeping idle cores awake** failed. Waking a halted virtual CPU takes 40 µs at the median, so a `SCHED_IDLE`
spinning process on each server core looked promising. Alternating every 3 s in one pinned small run on tmpfs, the
median second's read/write p99 was 0.30/1.84 ms without them, 0.57/4.30 with them on the event loops' cores, and
0.56/4.51 on all server cores.

**Background priority.** Lateness in µs of a thread that works 60 µs in every 200, beside a busy thread on its core
(three runs):

| Busy thread | p99 | p99.9 |
|---|---|---|
| Normal priority | 4,353 to 4,896 | 5,707 to 6,119 |
| The same, with a 100 µs slice for the periodic thread | 2,205 to 3,691 | 3,286 to 4,066 |
| Nice 15 | 80 to 460 | 791 to 1,884 |
| The same, with a 100 µs slice for the periodic thread | 118 to 568 | 1,503 to 4,305 |
| `SCHED_IDLE` | 85 to 109 | 143 to 229 |

Background threads stay at nice 15. `SCHED_IDLE` gains mainly at p99.9, implies the idle I/O class, which starves
scans, and would lengthen waits for locks that those threads hold.

## 2. The event loops have little headroom

An operation cost about 30 µs of compute CPU time at this rate, mostly in loopback TCP and wake-ups, so two event
loops were 75 to 90% busy. When the host slowed by a few percent, the busiest node saturated, and read p99 reached
hundreds of milliseconds with no scheduling delay in the trace. [performance-reactor.md](performance-reactor.md)
covers that cost. It is now about 28 µs in a full run, and steal still matters: full runs with 15% and 22% had a
read p99 of 4.7 and 32 ms.

## 3. Deleting a file stopped the disk

The floor of everything but the disk is a full, pinned run with the data directories on tmpfs:

| | Read | Write |
|---|---|---|
| tmpfs, 25 s | 0.07/0.23/0.41 | 1.35/1.81/2.67 |
| Disk, 20 s, just after the preload, one zone on loop devices | 0.09/14/41 | 2.46/26/51 |

So the proxy, four thread hops and all execution add 0.35 ms to the 1 ms round trip, and page faults, the
allocator, locks and maintenance cause no stall that reaches p99.9. All of those had been suspects.

The six storage nodes share one virtual disk with one queue. Requests in 15 s of a full run (22% steal):

| Request | Count | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|---|
| Write under 32 KiB | 90,328 | 0.15 | 1.46 | 14.2 |
| Cache flush | 51,855 | 0.08 | 1.16 | 14.2 |
| Write of 32 to 256 KiB | 8,048 | 0.29 | 1.93 | 13.0 |
| Discard over 256 KiB | 199 | 1.85 | 8.57 | 14.2 |

The file system is mounted with `discard` and has no journal, so closing a removed file discards its extents one
after another. Those 199 requests took 420 ms, or 2.8% of the time. The replicas of a slot compact at the same
moment, so a quorum would not hide this even on separate disks.

| Option | Verdict |
|---|---|
| Mount without `discard` | Not in the product's control |
| Reuse run files, like WAL segments | Not built: their sizes vary, and the pool would count against the disk space target |
| Truncate a removed file by 256 KB every 5 ms | Chosen |

Scans keep reading removed files, so every open file holds a shared `flock`, and the release thread waits for the
exclusive one. A file with another hard link is left alone. On a nearly full disk, files are freed at once.

Flushes matter in the same way. A write of over 256 KiB took 0.82 ms at the median, and three replicas wrote 512 KiB
requests at 200 MB/s each at the same time. Requests are now 128 KiB, and at peak load the rate is 25 MB/s. The gains
of these two changes were not measured separately: the one comparison of 200 and 30 MB/s fell into a period of 15 to
22% steal.

## 4. Reads waited for connections

Read p99 followed write p99 less about 12 ms in every bad second, while the compute nodes' CPU time fell. A node
gets 10,000 writes per second on 167 connections of depth 1, so a stall of 17 ms occupies all of them. The server
does not delay those reads; the generator cannot send them. A client with a connection pool would see the same,
so the benchmark still counts it.

## 5. Disconnects

When 1,700 clients of one node disconnected together, requests queued behind the closing of their sockets. Hung-up
connections now have a queue of their own, which gets one turn per round. Read p99 in the seconds with the
disconnects, over three alternating small runs on tmpfs: 4.8 to 31 ms before, and 0.42 to 2.9 ms after.

## Result

Five minutes at commit 935e21d gave read 0.11/2.4/79 and write 2.21/7.8/88 ms, so the targets are still missed.
With the other causes reduced, steal does explain much of the rest: the median p99 was 0.28 and 2.75 ms in the 61
seconds without it, and 3.3 and 8.6 ms in the 25 with over 0.75 cores. In four seconds without steal in which compaction read 30 to
109 MB/s, write p99 was 2.6 to 3.1 ms, and in three that discarded 33 to 64 MB/s it was 2.6 to 2.8 ms.

About ten seconds had a p99 of 40 to 120 ms, and those set p99.9. They were not traced. Some fell into a period
in which a compiler used the same disk, and one had no steal. The disk's own tail over five minutes was not measured.

A later run of 100 s (three storage nodes, 30,000 SETs per second, 0.1% steal) matched each second with the storage
threads that ran in it. Background work caused no such second:

| Work | Seconds | Median write p99, ms | Worst |
|---|---|---|---|
| None | 62 | 2.6 | 18 |
| Flush | 24 | 2.7 | 6.2 |
| Compaction | 8 | 3.5 | 4.6 |
| Freeing removed files | 6 | 4.6 | 6.6 |

The same load had a p99 of 12 to 16 ms while compilers ran on other cores. The host's reclaiming of free memory was
a suspect, but touching and freeing 1 GB delayed no synchronous write by more than 5 ms.

The first attempt at this run was void: a compiler was confined to the core of a pinned generator thread, and an eighth
of the operations timed out. A pinned thread cannot move away, so `--pin-threads` needs cores that nothing else uses.
Its generator lag of 86 ms at p99 showed the problem.

The slow-zone run showed that the reference cluster has no room for an evacuation. Four nodes then serve 75,000
operations per second each, and at 28 µs that is all of their two event loops.

## Peak load with lease reads

These figures are for cluster version 4, and were not repeated with zone reads.

300,000 operations per second with 1 ms between zones and [pinned threads](../docs/benchmarking.md#measuring-tail-latency). The event
loops are about 75% busy, so a little steal causes queueing. Size compute nodes for more than 1.5 times their load.

```sh
tercet-bench suite latency --systems tercet
```

| Case | Method | Result |
|---|---|---|
| Healthy | 5 minutes, 1.4% steal | Reads 0.11/2.4/79, writes 2.2/7.8/88; 26,900 operations per CPU-second |
| Its seconds without steal | Median of 61 | Read p99 0.28, write p99 2.75 |
| One zone's disks stalled for 60 s | Median of the seconds with under 0.25 cores stolen | Write p99 3.6, against 3.5 before; 34 while the zone catches up |
| One zone 40 ms slower, once it is evacuated | The same | Write p99 3.9, against 2.8 before |
| Mass expiry, a large delete, 1 MB values, deep pipelines or long scripts beside the load | One node, storage in memory | Read p99 0.33 to 0.64, against 0.31 |
| 10,000 clients connect at once | The same | Read p99 1.1 to 2.5 |
| INCR of one key | 1,000 connections, 8 event loops, closed loop | 210,000 durable writes per second |

With 7 to 13% steal, the disk and zone faults also caused timeouts: four nodes have no spare capacity at this rate.
