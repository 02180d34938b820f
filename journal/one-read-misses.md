# A miss costs one disk read again

**Problem.** A second replica [confirmed every key](storage-differing-replica.md) that was read, because a checksum cannot show a fault that preceded it. A miss cost
two disk reads, half of them in another zone, and so did each hot key of a successor. On a volume of 3,000 IOPS that halved what a takeover could load.

## Options

Replicas flush and compact at different LSNs, so no two have the same sections. That decided most of this. Only the last option was built.

| Option | Verdict |
|---|---|
| Compare each run with a peer when it is written | A peer can recompute a flush from its WAL, for a second read of the log. It cannot recompute a merge, whose range it has long folded. Comparing the whole slot instead reads 200 GB after each 512 MB of log |
| The owner logs a digest of each resulting value | It costs the owner a pass over the value for each write, and changes every format. It does not show a lost key or a lost last write |
| A peer confirms from digests in memory | A digest of a key with parts in several sections cannot be composed. It also keeps the round trip between zones |
| **Compare a slot with a peer once, and verify each rewrite locally** | No format changes, so a rollback needs nothing |

## Design

A slot is *confirmed* on a replica if that process has built it from its owners' records alone, or has compared all of it with a peer. The flag is only in memory, so
a restart and a snapshot clear it. Whatever happened to the files while the node was down is thus still caught, and the tests of differing replicas needed no other assertion.
Each step from a record to an answer then has a check of its own:

| Where the bytes are | Check |
|---|---|
| In the memtable | A read verifies the owner's checksum, or a checksum of the effect that was taken while it did so |
| In a flush or compaction | It is computed twice. The second result is compared with what the checksummed blocks decode to, and a second index with the one that is read back. A mismatch discards the file |
| On the disk | The block's checksum |
| In a run's index in memory | 16 bits for each 64 bytes. A damaged filter or fence widens the read to the whole section |

Compaction merges in parts of about 2 MB whose blocks stay buffered, so the second pass reads nothing, except for a key of over 4 MB. Backups and snapshots are still compared with a peer,
since they outlast the replica. One test requires that, too.

**A wrong guess.** I first left the index unchecked, because a compute node's tables are as exposed and a hundred times larger. An independent test (model-run) flipped bits in it, and 4 of 1,000 keys were absent.

**What is weaker.** A fault that repeats itself on one machine, such as a bug that depends on where a flush cuts the log, passes the second computation. So does a changed bit in a slot's list of sections. Both
used to be found by the first read, and were then found only by the scrubber or a backup. [A later change](confirmed-sections.md) restored that.

## Results

Uniform GETs of 1.5M flushed keys on a cold compute node, for 8 s, one run each. The storage nodes were in block I/O cgroups.

| Disks | GETs per second | Disk reads per miss: 40fbccf1 | Now |
|---|---|---|---|
| Not limited | 1,000 | 2.02 | 1.01 |
| 3,000 IOPS | 1,000 | 2.02 | 1.02 |
| 3,000 IOPS | 20,000 | 2.49, and 3,800 misses served per second | 1.05, and 8,800 |

Hedges were lowered from a tenth of the fetches to a twentieth, to stay below 1.1.

**Only 52 to 75% of those reads were in the owner's zone**, on a busy machine. An unused replica's latency decays to its round trip, so it looked faster than any real disk. Up to 2 ms of the local replica's usual
latency are now ignored, and 91% stayed in the zone in one run with a load average of 110. The rest leave it while it is late.

**A hot key cost a read in every section that had it**, because a range of hashes cannot stop at a replacement. Storage now finds the newest key of the range, and reads only that: one page in place of five for a key that five flushes have.

The second computation costs CPU time (`engine_benchmark`, 600 MB of log, two alternating runs, ns per record):

| Workload | Flush before | After | Compaction before | After | Its reads |
|---|---|---|---|---|---|
| `game` | 552, 626 | 868, 950 | 27, 40 | 50, 42 | +3% |
| `sorted-set`, one key | 439, 444 | 671, 668 | 86, 91 | 131, 165 | +77% |

By calculation, that is 0.2 µs per `game` operation on three replicas: 4% at pipeline depth 16, and 0.3% at 25,000 operations per second and node.
