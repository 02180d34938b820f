# Write amplification and bandwidth

**Problem.** One compute node wrote 160 MB/s of 10 KB values, against a target of 200 MB/s or the disk's limit,
while its three replicas wrote 1.0 to 1.4 GB/s to their shared disk.

## Compaction policy (ace2a95)

A variant of `disk_use_is_bounded_under_overwrites`: simulated disk, deterministic, 64 slots, uniform overwrites of 256 B, the
default sizes divided by 128. Figures are run bytes written per byte logged (peak disk over live data). The WAL adds 1.

| Live data, in memtables (at 64 MiB) | 2.3 (150 MB) | 8 (540 MB) | 16 (1.1 GB) | 48 (3.2 GB) | 193 (13 GB) |
|---|---|---|---|---|---|
| Before | 2.00 (2.55) | 2.58 (1.84) | 2.62 (1.83) | 2.90 (1.81) | 3.34 (1.80) |
| Only: a busy node tolerates 4 memtables of garbage | 1.19 (3.91) | 2.58 | 2.75 | 2.88 | 3.34 |
| Only: a merge yields to an imminent checkpoint | 2.00 | 2.58 | 2.58 | 2.90 | 3.36 |
| Only: 4 files per flush | 2.01 (2.70) | 2.36 (1.94) | 2.58 | 2.88 | 3.37 |
| All three, but 2 files | 1.32 (3.91) | 2.34 (1.93) | 2.47 | 2.82 | 3.36 |
| **All three** | **1.18 (3.97)** | **2.19 (1.94)** | **2.22 (1.84)** | **2.87 (1.81)** | **3.38 (1.80)** |
| All three, but 8 files | 1.11 (3.98) | 1.98 (1.95) | 2.03 (1.86) | 2.89 | 3.37 |

A file that spans all slots is freed only at the end of a sweep, so the sweep had to run at once, at 50% garbage. With
narrower files it runs continuously, and reaches each slot when that has the most garbage. That gains little unless merges
yield, since the longer cycle now includes one. Eight files write less, but double the syncs beside the WAL, whose cost was not
measured. Large nodes gain nothing: their merges already produce narrow files.

The garbage floor spends space only where the WAL's fixed size already exceeds the 2x target. It ends with the first
flush by timer, so an idle node still returns deleted data's space.

The first version of this experiment wrote 96 records to each slot in turn. A flush then covered few slots, which
partitioned the files by accident and hid most of the gain.

## Transfer size (a81ecfd)

Background transfers had been cut to 128 KiB for the sake of WAL latency. The disk serves requests in order, so beside 1 MiB
WAL writes, flushes fell behind and memtables grew to their limit. A transfer is now eight times the mean WAL batch, which leaves
128 KiB at peak load, up to a maximum.

`tercet-bench compare --systems tercet --compute-nodes 1 --storage-nodes 3 --connections 200 --threads 2 --warmup 3s
--duration 7s --keys 50000 --value-size 10000 --measure-disk --command 'SET key:<key> <random> => OK'`, on an idle
32-core machine, three alternating runs:

| Maximum | Logged MB/s | Written per byte | Read per byte | Disk GB/s | RSS of 3 nodes, GB | Peak disk/live |
|---|---|---|---|---|---|---|
| 128 KiB | 209, 162, 166 | 2.2 | 0.6-1.0 | 1.8, 1.6, 1.6 | 1.1-1.6 | 4.1-4.6 |
| **512 KiB** | **243, 187, 195** | 2.4 | 1.0 | 2.4, 2.0, 2.0 | 0.8 | 3.8-4.9 |
| 2 MiB (a81ecfd) | 182, 172, 156 | 2.7 | 1.4 | 2.3, 2.1, 2.0 | 0.7-0.8 | 3.7-3.8 |

2 MiB was the first guess. It gives compaction a larger share of a saturated disk, and appends a smaller one. Neither a ten
times higher background rate limit nor freeing removed files in larger steps made a clear difference.

Three threads that only write, sync and remove files (`wal_roofline`) reached 2.0, 1.9 and 1.8 GB/s between these runs. So the case
is at the limit of a disk that three replicas share.

At that limit compaction lags, and space exceeds its budget: appends pause for flushes but not for checkpoints. With 0.5 GB
of live data, the WAL alone is up to 0.6 of the ratio. Pausing would hold the budget, but would turn an overload into timeouts.

## Space on a cluster

Half of the reference cluster, one run each, beside builds: `tercet-bench suite throughput --cases disk- -- --compute-nodes 3
--storage-nodes 3`, with 1M players and boards of 2.5M for 55 s, or 5M keys at 150,000 SETs per second.

| Case | Live GB | Logged MB/s | Disk/live, mean (peak) | Written per byte | RSS per node |
|---|---|---|---|---|---|
| `disk-game` | 1.00 | 23 | 1.39 (1.61) | 2.27 | 0.29 GB |
| `disk-overwrite`, counting values only | 1.28 | 47 | 2.14 (2.37) | 3.19 | 0.26 GB |
| The same with a tighter budget | 1.28 | 47 | 2.23 (2.42) | 3.03 | 0.29 GB |

Incompressible overwrites miss the 2x target at this size: with their keys, the peak is 2.23. The simulated disk's 1.84 has
background work that takes no time, and frees files at once.

The tighter budget (commit d1c2142, removed in feebf53) subtracted the WAL and work in progress, which should have cut the
allowed garbage from 0.7 to 0.4 GB. Neither space nor the number of checkpoint steps (82 and 86) changed much. So the one
compaction thread was probably running all the time in both runs, and its speed, not the budget, set the garbage. It was
not tried on an idle disk.

## Not built

- Keeping large values in the WAL's segments would save the flush, 1 of the 3.4 bytes moved. Scans would become random
  reads, and takeover depends on their speed.
- The garbage estimate takes every new key for an overwrite, so a bulk load is checkpointed at each growth of 50%. A sample of key
  hashes per section would tell them apart, but it changes the file format.
