# Rebuilding a storage node

**Problem.** A node copied 84 MB/s, so 200 GB took 40 minutes with two copies. The target is 10 minutes, or 333 MB/s, with write p99 within twice the healthy figure.
A rebuilt or restarted node then needed a second replica for each fetch for about three hours.

All sizes are of keys and values. `population` data compresses to 0.55 of that.

## Where the time went

A profile of the old code, with 1.5 GB on tmpfs:

| Part | Cost | Limit that it sets |
|---|---|---|
| `--catch-up-rate`, of uncompressed bytes | | 200 MB/s, which was reached |
| The receiver: decode, compress, verify, write | 3.7 CPU-seconds per GB, on one thread for each peer | 540 MB/s |
| Each source: read, merge and digest all slots, and send half | 2.0 CPU-seconds per GB | Not reached |
| Disks | One transfer of 128 KiB in flight for each request | 128 MB/s for each, at 1 ms |
| The spare rate | It fell by 30% whenever the WAL writes of 100 ms were 0.1 to 0.2 ms slower than normal | 30 to 170 MB/s under load |
| Requests of 512 slots, cut off at 256 MiB | With slots of 120 MB, both peers had read far ahead, by reading of the code | |
| The confirmation afterwards | A third and fourth read, at 20 MB/s | 3 hours |

I had expected the digests to dominate. They were under a tenth of the CPU time.

**The hardware's limit.** The comparison makes each of the two sources read all runs: 0.55 of the data, and up to 45% more for garbage. The receiver writes 0.55.
For 200 GB on volumes of 125 MB/s, that is 15 to 21 minutes for the sources, however many nodes receive. On NVMe disks it is under two minutes.

## Options

| Option | Verdict |
|---|---|
| Copy the sections as they are | Not built. It sends the garbage too, and ties the protocol to the run format. Replicas have different sections, so the receiver would have to read them back and merge them for the comparison. That only moves the work |
| Copy without a comparison, and compare later | Not built. It halves the sources' reads, which still misses the target on slow volumes. Until the comparison, a wrong source and its copy outvote the right replica |
| **Merge at the source, and send the blocks that the receiver stores** | The link carries 0.55 of the bytes, and the receiver ends fully compacted |

## Changes

| Change | Its own effect |
|---|---|
| Blocks, four requests for each peer, sized by bytes, and a limit of 500 MB/s | None yet: 140 MB/s, since the spare rate was now the limit. A peer that had answered `TooOld` also got no request |
| Both peers send, and copies tolerate twice the WAL latency plus 0.5 ms, but no stall | 260 MB/s for 1.7 GB and 370 MB/s for 3 GB, against 170 and 150. One run each, on a busy machine |
| The source takes a checksum of the effects before it compares them | The receiver's slots are confirmed at once |
| A source serves six requests at a time | No change in rate with four receivers: 28.9 s against 29.6 s. It bounds the streams when dozens of nodes join, which was not measured |
| Three replica sets for each storage node | 9.3 s against 28.9 s, below |
| The confirmation uses six threads and the spare rate | 45 to 300 MB/s for one slot of 1.5 GB on a busy machine, against 20. In the benchmark below, 6.65 GB were not done after 23 s, so it is under 290 MB/s there. The 30 s before its start remain |

## Results

`tercet-bench suite rebuild -- --players 100000` on an idle machine with 32 cores: 6.65 GB and 150,000 operations per second. **All three nodes share one disk.**

| | Rate, MB/s | Write p50/p99 while healthy, ms | During the copy | Failed |
|---|---|---|---|---|
| Before, one run | 165 | 1.13/2.58 | 1.55/5.02 | 0 |
| Now, three rounds | 470 in the median, 459 at worst | 0.84/1.58, 0.91/1.74, 0.97/1.95 | 1.61/6.69, 1.94/7.13, 2.43/13 | 0 |

That rate rebuilds 200 GB in 7 minutes. **The p99 misses its target**, at 4 to 7 times the healthy figure.
The receiver's writes and both sources' reads queue on the disk of every WAL here, and the median shows the tolerated doubling. I did not separate that from the pauses of the replica switches.
A lower tolerance, which could spend the 40% of spare rate on latency, was not tried.

### Slow volumes

Fifteen storage nodes with 375 MB each, whose reads were limited to 12.5 MB/s. One was killed, and the other four of its zone received its slots. One run each:

| Layout | Sources | Time | 200 GB at 125 MB/s, by proportion |
|---|---|---|---|
| One replica set for each node | 2 | 28.9 s | 26 minutes |
| Three | 6 | 9.3 s | 8 minutes |

The receivers' writes were not limited. A single new node with such a volume needs 15 minutes to write its share.

With 60 compute and 30 storage nodes, each owner still has one replica set. The costs: a compute node renews leases with five storage nodes instead of three, as a successor. Two failed storage nodes in
different zones share slots with a probability of 30% instead of 10%, though a third as many. And the controller now attributes a node's slowness to storage if most users of any one of its storage nodes are slow.
A cluster that has grown gets its layout from balancing, which does not aim at this.

### Separate machines

The run with 2 TB had the first three changes, on machines with two cores and a round trip of 3.5 ms. A dead node's 14 GB went to eight receivers at **17 MB/s in all**: 81 of 205 slots in 8 minutes.
A zone had failed meanwhile. The two sources read 70 to 75 MB/s, mostly for compute nodes that were reloading, which have priority. Their CPUs were half idle. So snapshots got about their floor of 8 MB/s for each source.
A copy now gets [half of the disk](read-priorities.md#why-the-limit-was-far-below-an-unlimited-disk).

### Other checks

With 32 slots of 47 MB under writes, a source read 1.35 times the data. A single slot of 1.5 GB was copied at about 290 MB/s. Nodes of 40fbccf1 and of this code rebuilt each other at cluster version 5.
A second tester (model-run) killed, wiped and paused sources and receivers during copies, and found no wrong answer.

## Where the write p99 goes

A script killed one of three storage nodes, waited 6 s, and started it with an empty disk: 3.35 GB of `population` at 150,000 operations per second, on an idle machine with 32 cores. One run each, in ms:

| Storage nodes | Copies' CPU time | Healthy | One node down, no copy | During the copy | Read p99 then | MB/s |
|---|---|---|---|---|---|---|
| Not pinned, one disk | Unlimited | 2.43 | 4.77 | 50 | 48 | 530 |
| The same, receiver on tmpfs | Unlimited | 1.88 | 2.33 | 53 | 51 | 630 |
| 2 cores each, tmpfs | Unlimited | 1.64 | 3.23 | 8.45 | 2.5 | 485 |
| **2 cores each, tmpfs** | **40% of the cores** | 1.37 | 1.96 | **2.54** | 1.5 | About 210 |
| **4 cores each, one disk** | **40% of the cores** | 1.59 | 8.51 | **5.60** | 2.7 | 360 |

- I had blamed the receiver's writes on the shared disk. The second row refutes that. Reads, which need no disk, were as late as writes until the copies had cores of their own.
- Twelve streams on two cores ran in bursts. Each step of a copy is now admitted once the CPU time of the thread's previous step has been paid for, so about one runs at a time there. A low thread priority was not tried again, since those threads take the appends' locks.
- **The target is missed on a real disk, and is missed without any copy.** With one node down a commit needs the slower of two WAL writes instead of the median of three, so each flush or stall of either node shows. That alone gave 1.2 to 5.4 times the healthy p99.
- The tolerance for copies bounds the mean, and the model then gives six times the p99 (`rebuild_keeps_write_p99_within_twice_normal`). A lower one is still untried.
- 333 MB/s needs four cores on each source. The rows with and without the limit are from different builds of one day, and were not alternated.

**A learner first asks for the log.** The source reads up to two flushes of its WAL to find that the start is gone. Those reads had the lowest priority but one, and 98 MB delayed the first snapshot by 22 to 50 s on slow disks. They now have the copy's share.

## Two copies for 10.5 minutes

**Problem.** On separate machines, a lost node's 16 GB had two copies for 10.5 minutes. The target is 2.

**The limit.** Both sources read all runs. In three replica sets, as in the customer's cluster, each of six sources reads 5.3 GB, which takes **43 s** at 125 MB/s, and eight receivers write for 16 s.
That cluster had one set for each node, so its limit was 128 s. It would be 64 s without the second replica's comparison.

| Part | Finding | Change |
|---|---|---|
| The controller's delay | 2 minutes, the whole target | 30 s. A replica that only the down node can give a log reader still waits for 2 minutes. The 30 s start only once another node of the zone runs, or the first node of a returning zone would copy all of it |
| The read limit | It had settled far below the disks | [A new rule](read-priorities.md#hot-keys-at-the-volumes-bandwidth) |
| Requests of 64 MiB | Twelve streams share a source's disk, so one lasts 6 s, and longer beside other loads. A flush meanwhile wastes what the peer has digested, and the learner's next records must come from the WAL on the disk | A request is sized to last 2 s |
| The second source's reads | Half of all reads | Kept: they are the only check of a snapshot's contents |
| `--catch-up-rate`, and 40% of the cores | 500 MB/s for each receiver, and by the profile above 0.45 cores for each source | None: neither is reached at 125 MB/s |

**Results.** [The command](../docs/performance.md#rebuilding-a-storage-node) copies 620 MB from two sources of 15.6 MB/s, which allows 40 s. The runs alternated, on five cores of a machine with a load average near 100 and one disk for all nodes.

| Build | Two copies, s | The copy, s | Write p99, ms: healthy | During the copy |
|---|---|---|---|---|
| bbda1998 | 189, 189, 186 | 67, 66, 63 | 9.7, 18, 10 | 37, 71, 49 |
| The new read limit only, one run | | 61 | 12 | 26 |
| Now | **81, 80, 84** | 48, 48, 52 | 29, 25, 9.8 | 29, 17, 46 |

So the delay gains 90 s, the size of the requests about 12 s, and the read limit about 5 s. The sources read 2.06 times what was received. The healthy p99 varies too much here to show a cost.
The 10.5 minutes were not reproduced: these runs had no silent zone and no loading compute nodes.

| Other workloads, one run each | Limit, s | bbda1998 | Now |
|---|---|---|---|
| 15 storage nodes with 280 MB, so six sources, at 15.6 MB/s | 6 | 8.0 | 7.4 |
| An empty disk gets 1.86 GB from two sources of 125 MB/s, at 30,000 operations per second | 15 | 35 | 35; 29 in a second run |

**At the full rate, the spare rate stands in the way.** In that second run, healthy writes already took 7 ms in the median, on the shared disk. The spare rates were often 40 to 120 MB/s, and the sources reached 118 MB/s for only 3 s.
At the mean of 53 to 64 MB/s, 16 GB would have two copies for 115 to 132 s. Requests timed out during the copy in bbda1998's run and in one of the two now; the cause was not found. In the six-source run, read p99 was 84 ms during the copy, against 3.7 for bbda1998, which was not investigated. Separate disks have not been measured.

**Scaling down by 50 failed**, with or without the new sizes: half of the slots were not copied after 73 to 113 s. A WAL write takes a page at any scale, so reading the WAL then costs the sources 50 times too much, and a slot of the full size gets no response within the 2 s that mark it as slow.
At the full rate, a learner's first search of the WAL should take about a second.

A delay of 10 s would gain 20 s more, but most restarts of a pod would then move slots away and back. With 30 s, a reboot of 90 s does that to what a minute copies.

## A nearly full disk

A member with 740 MB of runs missed a rewrite of all keys, and restarted with `--max-disk-usage` at 1.25 times that size plus 200 or 350 MB. One run each, on a busy machine:

| Build | Extra MB | Gap closed, s | Full until, s |
|---|---|---|---|
| 40fbccf1 | 200 | 29, and it reopened | Over 57 |
| Before | 200 | Not in 72 | Over 72 |
| Before | 350 | 24, and it reopened | Over 57 |
| **Sparse files first, at the spare rate** (development build) | 350 | 28 | 29 |

So staying full was no regression of the faster snapshots. A full disk started a sweep over all slots. Its input files span all slots, so it takes more space until its end, which kept the disk full, which started the next sweep.
The planner now first empties the files in which snapshots have left dead sections, and compaction may then use up to twice `--background-io-rate`. The two changes were not measured apart.

**Failed.** Snapshots waited while files were sparse, and their requests ended after one slot. With 200 MB the disk is full whatever compaction does, a sweep keeps the files sparse, and the copy stopped with 4,950 slots left.

## Open

- Nothing measures the network. On a link below 4 Gbit/s, a copy can fill it, as it could below 1.6 Gbit/s before.
- Snapshots are not paced by the compaction that frees what they replace, so a nearly full member can use half of its reserve and drop records for a while.
- A snapshot from the only usable replica is not compared, and may later be confirmed against its own source (S2).
