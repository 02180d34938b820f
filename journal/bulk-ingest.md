# Bulk loads and restores

**Problem.** A preload of 2 TB took 18 to 27 minutes, ran on two copies, and a restore could not be divided among machines.
Unless stated, figures are for `population` data on ten cores of a shared machine. `crates/tercet-loader/benchmark.sh` runs a preload and a restore.

## Where the time goes

CPU seconds for each logged GB, one run each:

| | Before | After | What remains |
|---|---|---|---|
| A replica: append | 1.0 | 1.0 | Socket and WAL copies |
| A replica: flush | 2.7 | 2.7 | LZ4 0.8, its verification 0.4, copies, and building each list twice |
| A replica: compaction | 1.8 at 3 GB, and growing | 0 up to 3.6 GB, then 1.5 | One merge |
| The compute node | 6.0 | 6 to 8 | Copies and page faults; compression if it is idle |
| `tercet restore` | 4.5 to 6.9 | the same | Page faults 23%, copies 10%, futexes 10%, zstd 9%, sending 9% |

A node's 33 GB cross its link three times. At the 184 MB/s of the test machines' tunnels that alone is 9 minutes. One storage core at 5.2 s/GB takes 190 MB/s, before the tunnel's share.

## Changes

| Change | Before | After | Runs |
|---|---|---|---|
| Compress queued appends. One link of 184 MB/s | 60, 61, 61 MB/s | 108, 110, 108 | Alternating |
| Wait for the slowest replica. One has half a core | Dropped 1, 5 and 3 times; it logged 23 to 41% of the stream | Never dropped; 135, 133, 133 MB/s | Alternating |
| [Do not rewrite new keys](storage-amplification.md#sampling-and-wide-merges) | 4.4 bytes written per byte | 3.0 | Deterministic, 20 GB |
| A merge copies the compressed block of a large value | 2.28, 2.22, 2.32 s/GB | 1.52, 1.43, 1.68 | Alternating |

On separate machines, the first three cut a rehearsal from 378-498 s to 287-463 s for each node. The 2 TB then took 222 to 540 s. About 6 of 240 storage nodes, with 35 to 68% steal, were still dropped.

**When to compress.** Always would cost a saturated event loop three LZ4 passes. A full socket is no signal, because 15 socket buffers hold more than a preload has in flight. So the rule is a
commit latency of 8 ms, and the work is paid from the loop's idle time. Saturated SETs at depth 16, on one compute node with the disks in memory,
reached 460, 491 and 471 thousand per second against 479, 516 and 478 on 40fbccf1, in alternation on shared cores. They took 7 to 10% more CPU time each. That covers all changes since then, and the cause was not looked for.

**Who waits.** At first every write of the replica set waited, and rates alone told a bulk load from live traffic. That broke the promise that one slow zone does not delay writes. The independent check found it: beside 30 MB/s
of large writes, a zone that stalled for 200 of every 205 ms raised the p99 of small writes from 0.7 to 248 and 274 ms. Now the loaders name themselves, and only their connections wait. The same run then had 1.0 ms.

**When to wait.** The first version kept a quarter of the earlier rate over 0.3 s, and still dropped the slow replica:
a replica's throttle almost stops it until its flush ends. That average now spans 5 s. The price is that a failing disk slows loads of over 8 MB/s for that long.

## Restore

One process restores 185 to 250 MB/s of `population` and 130 MB/s of `game`, into three replicas on one disk. One job gives 165 MB/s. So 2 TB in 30 minutes needs six processes, and the manual says eight. That is a calculation: no restore has run on separate machines.

The evidence that a part is complete is in its slots' guard keys, and not in the controllers, so that FLUSHALL and a later run erase it with the data. Letting the last part finish by itself has a race with the deletion of those keys, hence `--finish`.

**A wrong guess.** A slot has 122 MB at full size, and its batches are sent one at a time. Eight at a time gave 167, 161 and 171 MB/s against 161, 167 and 165, so that was not kept. It was not tried with a round trip above loopback's.

**Not built.** A job holds 64 slots, or 8 GB at full size. Reading a backup backwards would free each slot at its snapshot's start, but hold the whole log instead.

## The stalled backup

Under heavy writes a continuous backup once wrote no increment for 220 s. At 92 MB/s on a busy disk the first attempt stalled for 47 s, until the load ended. `read_log` repeated its pass over the WAL whenever a flush had completed meanwhile.
At its floor of 1.5 times the append rate, a pass over k flushes reads k + 1, so it settles two flushes behind and never ends. It now stops at the LSNs of its start.
One run at 74 MB/s then had an increment every 1 to 3 s, but the disk was less busy, so the evidence is the engine's test. All readers share that floor, so several can still fall behind on a saturated disk.
