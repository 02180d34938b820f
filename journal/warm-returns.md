# Staying warm through a return, and recovering from a second failure

**Problem.** [On separate machines](full-size.md), the successors lacked a third of all hot keys after a silent zone or an evacuation had ended, and a slow zone 80 s later took 4.45 s to recover from.
A successor whose lists exceeded its memory by a fifth had 2,800 misses per second. A crashed node needed over 8 minutes to get its slots back.

## Where the keys went

One machine reproduces it with `population` at a fiftieth, memory for 23% of the data, and disks of 60 IOPS. We sampled each node's followed and missing keys through a silent zone, a slow zone and a crash.
A node follows 7,000 keys, which take 68 MB of its 154.

| Cause | Seen as | Change |
|---|---|---|
| A node that is marked down, slow or draining is nobody's successor, so it dropped what it followed | The returned zone's nodes lacked 6,200 to 7,400 keys | It keeps the tables of the slots that it owns or succeeds while all nodes work. It starts none for that reason, so a scale-out reads no more than before |
| Followed tables could take half of the memory, and those of a returning node take 90% | Its own tables were dropped whole, and a seventh of its slots moved cold | Tables that are about to be owned count as owned keys. A table is trimmed to its hot keys before any is dropped |
| A survivor follows 1.5 shares while it owns 1.5, and cut all lists alike | Its followed keys fell to 14 MB, although the 34 MB that it would need again had fitted | The lists of its regular slots come first, apart from the small keys of the others |
| The node's keys in use were one total from the last sweep, so a table that it had handed back counted twice | Found by reading the code | They are counted by slot |
| A table lost its list with each change of its goal. A claim then saw no hot key at stake, and waited only 300 ms for the last records | Claims that were still behind after two retries, in a slow zone | The list and the number of loaded keys move with the table |
| An owner of 1.5 shares published lists for one | Found by reading the code | The limit is for each share |

These were built and measured together.

A first run of each build had a zone silent for 40 s, and a slow zone 80 s later, which failed 1,889 requests before and 14 afterwards. The next runs killed a node 30 s after the return instead.
They were on a machine with a load average of 40 to 150. The first two rows alternated, and only the first is a release build.

| Build, three runs each | Missing hot keys of 42,000, 10 s after the return | Failed requests at the return | Failed requests at the crash |
|---|---|---|---|
| bbda1998 | 10,584; 9,898; 11,745 | 250; 0; 22 | 261; 749; 3,693 |
| The changes above | | 0; 2,991; 2,149 | 8; 10,340; 29 |
| A lagging replica also ends a follower's stream | | 0; 2,296; 2,166 | 13; 17; 12 |
| **Instead, a returning node follows a replica in another zone** | 1,103; 1,425; 1,012 | 0; 0; 0 | 11; 21; 15 |

**The first run had been lucky.** A zone's replica returns together with its compute nodes, and lags as much as they do. They took the end of its log for the slot's, and accepted the handoff with tables that were 40 s old.
The claim then needed a pass over a peer's WAL, which its timeout of 100 ms restarted again and again. The old build gave the table up after 300 ms. With the hot keys at stake known, the claim waited until the controller replaced it after 2 s.
A claim now waits 700 ms for a response once it has tried all replicas.

The third row failed where the replica apparently did not know yet that it lagged; that was not confirmed. Its rule was [added later](fixes/successor-follows-lagging-replica.md) for successors, beside the fourth row's.
A periodic `ProbeLogs` of two replicas, as the log readers use, would need no replica to know of its lag. It was not built.

A table survives only if the replicas still have its records. They keep an eighth of their live data as WAL, up to 4 GiB, which is about five minutes at the customer's size with 30 storage nodes.
After a longer absence the node loads its hot keys again, and gets its slots back only then. Storage could name the keys that have changed since an LSN, from its newer sections' filters. That was not built, because an answer would depend on it.

## Which keys to omit

A list that did not fit was cut by hash, which loses the same share of the operations as of the bytes. In `population`, the saved games are 60% of the bytes and 7% of the operations.
So for lists that exceed the memory by a fifth, omitting the largest keys loses 2% of the operations instead of 17%. That figure is calculated.

| Order | Verdict |
|---|---|
| The owner's rank, which includes recency | Not built. A key that is used every 28 s is idle for a minute 12% of the time, so such keys would cross the boundary as often as players log in, at one disk read each |
| **Size class, then hash** | One more byte for each listed key. Keys up to 8 KiB are one class, since a session's size changes with each write |

The limit of half of the memory now applies only to read replicas and to the tables of a handoff that outgrow their lists. A successor gets what its own keys leave, up to 75%.

## Scans that keep only fingerprints

A claimant without free memory read all of its new slots to learn which keys exist, in the class of a recovery. Those scans now have the lowest class, and do not start while the node or the next owner of its slots awaits hot keys.
Not scanning at all was rejected: expired keys would never be deleted, and each new key would need a fetch. A warm-up also read only the replica in its own zone, and now reads all three.
Neither change was measured by itself. At a fiftieth, the six scans that are already running take as long as the warm-up.

## A second failure

Recovery from two crashes had risen from 3.45 to 5.1 s. These are single runs of that benchmark with a third of its players, rate, connections and disks, on ten reserved cores. The first is a release build, and the others development builds.

| Step | Recovery, s | Collateral, s |
|---|---|---|
| bbda1998 | 4.95 | 0.30 |
| A claimant scans instead of reading its hot keys if it has under 40 kB for each, and its pacer allows 256 MB/s while its fetches are refused | 4.65 | 0.35 |
| [Scans read only their slots' blocks](storage-amplification.md), and the read limit remembers its rate | 4.10 | 0.65 |
| Scans get a third of the reads and 128 MB/s while fetches are refused, instead of a sixth and 64 | 2.40 | 0.15 |
| Half of the reads | 2.75 | 0.60 |
| A third, and at most 85% of a known limit on bytes; three runs beside a load average of up to 150 | 2.80; 2.95; 2.90 | 0.30; 1.30; 0.20 |

The last row is the released rule. Without its cap, a run on disks of 2.5 MB/s answered almost no fetch while scans ran. In the model, the cap raises the fetches' share of a cloud volume's reads from 49 to 72%, and lowers the scans' share of its bytes from 89 to 81%.
Whether it caused the difference from 2.40 s was not separated from the noise. The limit is 2.1 s: the scan and two leases. An attempt at the full rate on 32 cores exceeded its time limit without a result.

The first guess was that reads of hot keys had taken the disks from the scans. They had only 1% of the reads. Samples every 250 ms showed instead that the scans needed 2 s to reach their rate, and then stayed at about half of the disks' bandwidth.
The slow start ended with the third row. A newer compaction policy leaves over 40 files after a preload, and a scan of small slots began with a small read in each, so that is the likely cause of the regression. It was not bisected.

The remaining collateral is the first 0.3 s of service. Storage refuses nothing until it has measured its rate for 200 ms, and the clients' backlog occupies their connections meanwhile.
Refusing by a fetch's age would end that, but would also refuse fetches in each short backlog of a warm takeover. It was not tried.

**A fetch could starve.** The queue's bound is a time, and counted single reads. At 60 IOPS it fell below one read, so the second read of a key with two parts was always refused, and the refusals kept the disk marked as overloaded.
That probably explains a run in which nearly all fetches were refused for 16 s. The reads that a fetch starts together are now refused together.

## Targets that are still missed

| Case | Figure | Target | What stands in the way |
|---|---|---|---|
| A crash at peak load with `game` | 0.45 s | 0.3 | Slots are served after 0.25 s. The rest is probably the [backlog](takeover-backlog.md) at two successors with 62,500 operations per second each: their other slots are late too, and no fetch is refused. It was not profiled again |
| A crash with memory for a quarter, one run | 0.35 s | 0.3 | The takeover took 0.25 s. Two windows 18 and 58 s later were late for all slots, on a disk that was shared with builds. The earlier 1.3 s did not recur once the case ran alone |
| Other slots' read p99 beside a 2 GB log tail | 2.0 ms | 1 | It is 0.7 to 1.5 ms before the crash |
