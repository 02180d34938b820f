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

## Overwrites on the reference cluster

`disk-overwrite` once had 24,806 failed operations, whose error was not recorded. A repeat had none, but the six nodes
saturated their shared disk at about 1 GB/s, and the open loop's queue grew until latency was 5.2 s after 40 s. The
generator's timeout is 10 s, so the failures were probably that timeout.

The compaction thread was not the limit: it used 10 to 15% of a core and waited for the disk. Much of its I/O was merges
that a checkpoint rewrote soon after.

| Change | Reason |
|---|---|
| A level near a checkpoint is not merged; 32 sections start the checkpoint | Saves a read and a write of each byte |
| WAL retention follows the live data | It grew with the garbage, to 495 MB instead of 285 |
| Lagging compaction has normal priority, twice the rate and no pauses | Paced, it stayed about 25% over its budget |
| The budget is 45% instead of 50% | Leaves room for a flush and a step in progress |
| Live data counts keys | They are 6% here, and `game` already counted them |

One run each, beside other work. All ratios count keys.

| | Disk/live, mean (peak) | Written, read per byte | Write p99, ms |
|---|---|---|---|
| Half cluster, before (from metrics, which gave 1.93 and 2.19 for the next row) | 2.02 (2.65) | | |
| Half cluster, budget 50% | 1.95 (2.11) | 3.06, 1.88 | 55 |
| **Half cluster, budget 45%, earlier reaction to lag** | **1.88 (2.07)** | 3.37, 2.29 | 31 |
| Full cluster, before, 40 s | 2.07 (2.48) | 2.74, 1.14 | 4,981 |
| Full cluster, after, 50 s | 2.18 (2.64) | 2.43, 0.87 | 1,237 |

The full cluster logs 285 MB/s over its replicas. Holding 2x takes 5.7 bytes of I/O per byte, or 1.6 GB/s, which the one
disk does not have. Its garbage was still growing at the end of both runs.

**Bound.** Under such an overload, garbage used to grow until the disk was full. At four times the budget, appends are now
limited to half of what compaction reads. The estimate takes new keys for overwrites, so it is scaled by what the last
checkpoint step really freed; a bulk load is therefore not slowed. On the simulated disk, with writes far faster than
compaction, the runs peak at 4.8 times the live data. Two earlier versions failed that test: merges starved checkpoints
(30 times, at a still higher write rate), and readahead counted as progress (11 to 14 times). No cluster run reached the limit.

## Sampling and wide merges

`cargo run --release -p tercet-engine --example write_amplification -- --gigabytes 200 --value-bytes 3000` runs the engine on a simulated disk, with all sizes divided by 256 (up to 20 GB by 64, with 64 slots).
Figures are bytes written per byte logged, with the WAL as 1, before and after. Background work takes no time there, and WAL padding is not counted.

| Live data | New keys, 256 B | New keys, 3 kB | Overwrites, 256 B | Overwrites, 3 kB |
|---|---|---|---|---|
| 2 GB | 3.35, 1.92 | 3.55, 1.99 | 3.45, 3.39 | 3.69, 3.60 |
| 4 GB | 3.37, 2.68 | 3.68, 2.95 | 4.40, 3.16 | 4.49, 3.49 |
| 20 GB | 4.18, 2.83 | 4.38, 2.97 | 5.44, 3.66 | 5.66, 3.98 |
| 200 GB | 4.83, 2.89 | 5.19, 3.03 | 7.34, 3.88 | 7.95, 4.14 |

Peak runs are 1.47 to 1.53 times the live data, and a fetch takes at most 1.010 reads. The old figures at 200 GB are too high for a real node, because the model's 32 slots are large, as in the last two rows here:

| Change | Effect by itself |
|---|---|
| Sample 64 blocks before a doubtful checkpoint; merge sections without updates at 56 | New keys at 20 GB: 4.3 to 3.0. Overwrites: none |
| An early checkpoint needs a slot that is over its own budget | Overwrites at 20 GB: 5.6 to 5.1 |
| Probes continue only while they free more than estimated. They had swept the whole node at half of its budget | 5.1 to 4.0 |
| A large probe delays the next in proportion | New keys at 200 GB: 3.28 to 3.03 |
| An early checkpoint also needs a large level | Overwrites at 200 GB: 4.96 to 4.14 |

The fences alone would be a sample without reads, but a block's last key is nearly always a small one.

**The cost.** New keys now stay in up to 56 sections, and scanning 2 GB of them at first took 2.7 to 3.3 s of CPU time against 1.7 to 1.9 s. [The next section](#scans-over-many-files) removes most of that.
Sections with updates are merged as before, so `game` and `population` gain little.

**Overwrites miss the target of 3.** The WAL and the flush write 1 each. A sweep with 45% garbage reaches a slot when its tail is 0.9 times its data, which costs 1.1. That is 3.1 without any merge, and one merge adds 1.
No policy within that space reaches 3 without removing the WAL's or the flush's copy. A memtable of 4 GiB avoids the merge, and gave 3.36, but a takeover would first have to index it.

## Scans over many files

**Reads.** A flush has a small section of each slot, so a scan of some slots reads a short piece of each file. Its readahead ran on to 128 KiB past that piece. And the pool kept the buffers of only 32 files,
so with more it read the same pages again. The scanner now learns its request's last slot and stops there, starts with full-size reads if the slots are dense, and keeps 64 buffers.
Eight scans of 64 slots each, over 48 files with 19.1 MB (`scans_of_a_few_slots_in_many_files_read_each_block_about_once`):

| | Reads | MB |
|---|---|---|
| Before | 3,008 | 103.5 |
| After | 384 | 20.1 |

**CPU time.** The tournament tree had seemed to gain nothing on a busy machine. It removed and inserted each key's cursor, which is two passes, and a profile also showed 32 ns in one `memcmp`: the key had just been copied.
A node now has a bit for a tie, so a key in one section takes one pass and no comparison. `engine_benchmark distinct --memtable-bytes N` on quiet cores, in ns for each key, as the range of four scans:

| Sections | Linear search | Two passes | One pass |
|---|---|---|---|
| 8 | 157 to 174 | 151 to 176 | 139 to 157 |
| 35 | 237 to 247 | 177 to 220 | 172 to 240 |

So the tree stays, and 35 sections cost a quarter more than 8. With `game`, where most keys are in several sections, the three differed by less than the noise.

## Not built

- Keeping large values in the WAL's segments or in their first run would save the flush or the merge. Scans would become random
  reads, and takeover depends on their speed.
