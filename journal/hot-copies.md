# Hot keys are stored contiguously

**Problem.** A node has 350,000 hot keys, scattered among 33 GB. One read for each takes 39 s on three volumes of 3,000 IOPS, and the promise is 10 s.
The customer's 60 nodes share 30 volumes, so a replica set serves six nodes, and a zone's loss or a restart multiplies that.

**Result.** Loads now run at the disks' bandwidth, and with [fewer reads](#fewer-reads) a cold takeover takes 15 s and fails a fortieth as many requests. The targets of 10, 36 and 70 s are all missed. [What stands in the way](#what-stands-in-the-way) is mostly the reads that remain.

## Options

Only the last was built. The others were rejected by counting bytes and reads.

| Option | Why not |
|---|---|
| Scan whole slots | 33 GB take 88 s on three volumes |
| Fold hot keys into the newest run, so that they sort together | Each compaction rewrites them, which about triples their bytes, and a confirmation reads them on two replicas |
| Log the values of hot keys periodically | It multiplies the bytes between zones, and every reader of the log would have to skip them |
| Hide such sections from compaction | Every rule on sections gets an exception, in the code that holds the only durable data |
| Copies on two of three replicas | A peer confirms a key from its own copy's digest. Without a copy it must read the key |
| A block cache on storage nodes | For all hot keys it needs gigabytes, and a restart empties it. One for new keys [came later](#fewer-reads) |
| **A cache file for each slot, beside the runs** | Chosen. It can be deleted at any time, so it changes no durable format, and an older release ignores it |

## The design

[hot-keys.md](../docs/hot-keys.md#hot-copies) has the behaviour, and [storage-format.md](../docs/storage-format.md#hot-copies) the files.

- An entry is a key's value as of an LSN. A read adds the newer sections and the memtable, so it needs no invalidation on the write path. An entry is unusable once compaction has merged older and newer changes of its key.
- A peer confirms every key, from the digests that its own copy keeps in memory. So the second read, which would halve the rate, is rare.
- Small and large keys are in separate files. A claimant loads the small ones, then the large ones, and last those that no copy has. Most requests need only the first.
- The lists of hot keys are stored with the copies, because after a restart of everything nobody else has them.

| Step, at 1/136 of a replica set | Its own effect |
|---|---|
| Read each new key once in an update | 1.6 to 1.0 reads for each new key |
| That, and rewriting only sparse files | Healthy reads on a volume fell from 57 to 27 per second. It allows 22 |
| Small keys first | A slot's small keys take about 10 reads, its large ones 25, and the uncopied 30 to 100 |

## Wrong guesses

- **That bandwidth would be the limit.** On a limited volume, the few keys without a copy cost more than all copied ones.
- **That a load of hot keys should always precede fetches.** Small slots have no copy, so their keys took one read each, ahead of the requests that waited. Recovery in the main benchmark rose from 0.3 s to between 0.9 and 1.9 s.
  No test noticed, since none is timed. A claimant now decides between a scan and its hot keys before it requests any, and uncopied keys come after fetches.
- **That the compute node's pacer held a claimant back.** 3b2353ed used 18 unpaced streams instead of 6 paced ones. On separate machines the load read 270 MB/s instead of 120, but the claimants' cores were 80 to 90% busy,
  and recovery took over 60 s with 2.4M failures, against 37 s with 167,000. That cluster had not recovered from a restart, so the comparison is poor. It was reverted, because it showed no gain.

Independent testers checked 14.7M replies through 239 faults, and found three bugs, which [fixes/](fixes) records: a cancelled push came back, a nearly full disk rebuilt copies in a loop, and a copy outlived a lost history.

## On one machine

`tercet-bench suite warming`, with development builds on a busy machine, alternating with bbda1998. A run ends after 60 s, and the zone's and the cluster's are observed for 100 and 120 s.

| Case; scale | bbda1998: recovery, s; failed requests | With copies | Collateral, s: bbda1998; with copies | Target, s |
|---|---|---|---|---|
| `cold-node`; 1/34 | Over 60 three times; 51,168, 30,072, 32,734 | 40.6, 35.7, 25.3; 3,474, 2,473, 2,148 | 0.2, 2.05, 2.8; 0.6, 0.05, 0 | 10 |
| `cold-zone`; 1/68 | Over 100 three times; 89,066, 60,520, 68,392 | 100, 89, 93; 22,289, 15,033, 15,332 | 56, 18, 18; 3.5, 2.5, 2.6 | 36 |
| `cold-cluster`; 1/68 | Over 120 three times; 227,119, 228,963, 230,886 | The same; 147,301, 108,814, 146,068 | | 70 |

Scaling exaggerates the last seconds: one login's seven misses take 250 ms on a volume of 22 IOPS, so 4 to 7% of the windows are late without a fault.

## On separate machines

**Question.** One machine holds a hundredth of a replica set, whose disks then allow 22 reads per second. With 33 GB on each node, real links and thousands of reads per second, do loads reach
the disks' bandwidth, or do CPU time and the network limit them?

Commit cc3f9b38, `population` with 200 GB at 150,000 operations per second: 6 compute nodes of 4 cores, and 24 storage nodes of 2 cores. The hypervisor withheld 16 to 26% of the CPU time. Each figure is from one run, and no answer was wrong.
Three volumes of the customer's are 24 of 375 IOPS and 15 MiB/s. Two phases had four times that.

| Phase; disks | Limit, and how it is counted | Progress | Where the time went | Why the last were last |
|---|---|---|---|---|
| A node and its successor crash; fourfold | 2 s: the 2.4 GB that were read, at 1,500 MB/s | First answer after 2.4 s. The three claimants had half of their missing keys after 8 to 13 s, 90% after about 20 s, and all after 24 s. Failures fell from 26,000 to under 2,000 per second within 8 s. **Recovery 37 s**, collateral 36 s | The load read 85 to 120 MB/s. Confirmations and the updates of copies read 350 to 450, and held the busiest disks at their limit. The claimants' cores were 72 to 85% busy, against 60 before | The claimants' CPU time, with 1.5 times their requests. They then loaded their new followed keys |
| Both nodes restart; fourfold | 13 s: 5.6 GB for each, through a tunnel of 416 MB/s | Their slots were back after 16 and 36 s. As successors they held 80 and 94% after 65 s | Loads read 120 to 280 MB/s | Not found |
| All nodes restart; the customer's | 33 s: one zone's 12.3 GB of copies at 377 MB/s | Storage nodes started in 12 s. Small keys were loaded after about 30 s, and all owned ones after 85 s. **Not recovered after 130 s**, when 9% of the requests still failed | The disks were at their limit of operations throughout, and from 40 to 85 s also at their bandwidth, of which the load had 70%. They refused over 20,000 fetches per second | Fetches: see below |
| No fault; the customer's | | 0.14% of the requests timed out | 8,000 to 8,700 of 9,000 operations per second. Updates of copies read up to 130 MB/s, and the uncopied keys still rose from 5 to 9% | |
| A storage node is lost; eightfold | 30 s of delay, and 38 s of copying from six sources | 35% of its slots had three replicas after 242 s | Not measured. In one sample, the median machine's cores were 85% busy. About 15,000 requests failed during the copy | |

So the answer is both. With the customer's disks, a load reaches the bandwidth. With faster ones, the claimants' CPU time limits it.

## Cost

These figures precede [the block cache](#fewer-reads).

| | |
|---|---|
| Log bytes | None |
| Disk space | 1.54 GB of copies beside 14.2 GB of runs |
| Writes | At 1/136, files other than the WAL were written at 270 kB/s, for 70 kB/s of appends. The copies' share of that was not separated |
| Reads | About 15 of a volume's 27 reads per second at 1/136. They have a low priority, but a volume of 3,000 IOPS has none to spare |
| Memory | 48 bytes for each hot key on each replica |

## Fewer reads

**Problem.** A login's key was read five times: for the owner, for the successor, and for three copies. That filled the customer's volumes without a fault.

| Option | Reads of a new key | Verdict |
|---|---|---|
| The owner sends its value to the replicas and the successor | 1 | Not built. It adds 22 MB/s between zones to a replica set's 19 MB/s of log. The copies' digests would share one source, and a value's LSN would not be the end of a section |
| Copies only where the key was read anyway | 2 | Not built. After a zone's loss one copy is left, and its peer must read each key to confirm it |
| Keep fetched values for the copy | 3 | Not built. Each needs an LSN and a rule for later writes |
| **Keep the blocks that were read for keys that a copy lacks** | 3 | Chosen. Runs are immutable, so nothing is invalidated. It also serves the second replica of an unconfirmed read, so those add no read after a restart |

`tercet-bench suite warming --cases baseline -- --duration 270s --disk-iops 9000`, on a busy machine. The figures are the reads per second of all three volumes in the last 3 to 3.5 minutes, for 8.7 misses per second.

| Build | All reads | Of which for copies; for successors |
|---|---|---|
| bbda1998 | 46.5, 45.0, 46.6 | |
| Without the cache | 61.5 | Not counted |
| With it | 49.1, 49.6, 48.8 | 4.9, 6.6, 6.9; about 3.5 |

So the copies still add 6%. At the customer's 3,000 IOPS, which allow 66, one pair of runs had 53.2 reads and 154 failed requests for bbda1998, and 49.1 and 162 now. The copies lacked 4% of the keys.
With 9,000 IOPS, bbda1998 failed no request, the build without the cache 4, and the new ones 39 to 89 of 298,000. The slowest fetches met comparisons and checkpoints, whose reads of 128 KiB exceed such a volume's allowance for 100 ms.
That also sends most fetches to a second replica, which accounts for a quarter of all reads here. Why the new builds failed more was not found.

`cold-node` at 1/34, alternating on an idle machine. It also has [a filter for absent keys](fixes/absent-key-costs-a-read.md) and [shorter updates](fixes/hot-copy-updates-fall-behind.md). The gains were not separated, and the earlier 36 s were measured on a busy machine.

| Build | Recovery, s | Collateral, s | Failed requests |
|---|---|---|---|
| bbda1998 | Over 60 three times | 0.60, 0.90, 0.85 | 51,776, 53,089, 45,866 |
| Now | 16.30, 14.60, 14.85 | 0, 0, 0 | 1,224, 1,141, 1,378 |

## What stands in the way

1. **The third replica reads each new key for its copy**, and expiry [reads the name of each evicted receipt](fixes/expiry-reads-precede-loads.md). The runs above end before most of the latter. Whether the customer's volumes now have reads to spare has not been measured on separate machines.
2. **After a restart, each fetch reads two replicas**, until they have compared their runs. That takes at least 15 minutes for a volume's 116 GB. Trusting a recovered disk sooner would serve a replica that differs.
3. **A claimant's CPU time.** It serves 1.5 times its requests, retries and a load at once.
4. **A rebuild on busy cores.** The 25 MB/s above are what six sources send if each has the least spare rate, 32 MB/s, and shares it with two or three other flows. That rate was not sampled, so this is a guess.
5. **A returning node replaces its substitute as a successor while it is cold.** Interim successors would cover that, but the substitute drops its table before the planner can record it. It would have to be recorded when the node fails, which changes its rank for memory. That was not built.
