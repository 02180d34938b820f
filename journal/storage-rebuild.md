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
A higher floor for slots with two copies would be the next step. It takes reads from a takeover, and was not measured.

### Other checks

With 32 slots of 47 MB under writes, a source read 1.35 times the data. A single slot of 1.5 GB was copied at about 290 MB/s. Nodes of 40fbccf1 and of this code rebuilt each other at cluster version 5.
A second tester (model-run) killed, wiped and paused sources and receivers during copies, and found no wrong answer.

## Open

- Nothing measures CPU time, except through the latency of WAL writes. On tmpfs, with a load average of 100 on shared cores, clients timed out during a copy in two of two runs. The old code was not run there.
- Nothing measures the network. On a link below 4 Gbit/s, a copy can fill it, as it could below 1.6 Gbit/s before.
- A lagging member with little free space closes its gap as fast as before, but counts as full until compaction has freed the old contents: 22 to 68 s against 15 s, in a test by a second tester (model-run).
- A snapshot from the only usable replica is not compared, and may later be confirmed against its own source (S2).
