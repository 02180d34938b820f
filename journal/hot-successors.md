# Successors that hold the hot set

**Problem.** A successor held only the keys over 1 MiB. With large players, of whom a tenth are online and used evenly, three quarters of
the operations missed after a takeover. That takes more disk reads than a cloud volume has, and the `game` workload's skew had hidden it.

## Before

`tercet-bench suite population -- --scale-down 50`, server 40fbccf1, one run each. That is 60,000 players of 67 kB, 3,000 operations per second and 60 or 320
reads per second for each disk. The machine has 32 cores and was shared with builds; the load average is that at the start of the run. No answer was wrong.
A run ends 60 s after its fault, so 60 means that it had not recovered.

| Event | IOPS | Recovery, s | Collateral, s | Failed requests | Load average |
|---|---|---|---|---|---|
| Crash | 3,000 | 60 | 0.1 | 19,133 | 22 |
| Silent machine | 3,000 | 60 | 0 | 20,552 | 78 |
| Silent zone | 3,000 | 60 | 0 | 45,323 | 55 |
| Doubling | 3,000 | 57 | | 54,344 | 60 |
| Crash | 16,000 | 15 | 0 | 3,348 | 35 |
| Silent zone | 16,000 | 41 | 0.6 | 18,394 | 26 |
| Doubling | 16,000 | 43 | | 27,106 | 47 |

An earlier measurement with a script of its own had 45 to 64 s for the crash at 3,000 IOPS, and 3 to 6, 24 to 34 and 38 s for the last three rows. It also
had collateral, which these runs lack: the 1,000 connections are not scaled down, so requests that wait for a fetch do not occupy them all.

## Design

1. The owner *sweeps* its tables every few seconds, and sends each slot's list of hot keys to the three replicas, which keep it in memory.
2. A successor, the target of a handoff and a claimant read the list together with the listing of large keys.
3. A *check* compares the table with the list. A follower drops the keys that are no longer listed.
4. The missing keys are read in small paced batches, and installed like any other snapshot: at their exact LSN in a followed table, and under a scan ticket in an owned one.

A list only selects what is read, so a wrong, old or lost list costs time and nothing else. A dropped key is unknown again, and its effects are skipped until a new
snapshot is installed at its LSN. That is the rule that large keys already had.

| Question | Choice | Rejected |
|---|---|---|
| What identifies a key | 28 bits of its hash, which storage's filters and the fingerprints use too. Reading such a range costs as much as a fetch | Names: five times the traffic, and unbounded. 64 bits: twice the traffic for nothing |
| Where the lists are | In the replicas' memory | In the log: every follower, backup and compaction would carry them. Relayed to the successor: a claimant without a table could not get one |
| How the owner finds them | A sweep over the access times that `OBJECT IDLETIME` already keeps. Commands pay nothing | Sampling commands: a key that is used every 10 s is never sampled |
| Which keys | Used twice, and within 5 minutes; the most recent first, up to a share of the data | Every recent key: a bulk load would displace the players. A quota for each slot: slots differ too much |
| Stability | A listed key counts as four times more recent. With twice as many equally used keys as fit, under 20% change in 5 s instead of 40% | Recency alone: each change is a disk read |
| Written keys | Read from storage like the others | Taking every replacement from the log: no disk read, but the successor would apply and hold a whole bulk load |
| A list that does not fit | The keys below some hash, which is stable without state | By rank, which changes with every list |
| Memory | The node's own keys of the last minute, then followed keys up to half of the limit, then its colder keys | A third: with memory for a quarter of the data, a tenth of it is 40% of the limit |

The simulator runs all of this with an access clock that is up to 5,000 times faster, so that keys cool. Of 2,000 seeds, 4 fail if a snapshot is installed at the
barrier's LSN in place of its own, and 1 if an owner ignores the scan ticket. If a dropped key counts as absent, 22 of the first 435 fail.

## After

Unless stated: a twentieth of the rate and of 3,000 IOPS, players of 27 kB (`--save-size 12kB --history-size 9kB`) so that the data fits the disk, a release build without LTO, and one run each.
The machine was shared with builds and tests. The rows differ in their number of players and in their length, so they show the size of each step, and no more.

| Step | Event | Players | Seconds measured | Recovery, s | Failed | Load average |
|---|---|---|---|---|---|---|
| Hot successors alone; development build, 2.5 MB/s | Crash | 150,000 | 25 | 10.1 | 192 | 53 |
| With the first read limit | Crash | 150,000 | 40; 20 | 7.45; 2.05 | 22; 28 | 93; 6 |
| The same | Crash | 75,000 | 15 | 0.55 | 15 | About 6 |
| Reads counted at their end, suspension after 2 s | Crash | 150,000 | 40 | 0.95 | 28 | 23 |
| The same | Silent zone | 150,000 | 60 | 42 | 3,155 | 36 |
| Probes of keys in use | Silent zone | 150,000 | 30 | 12.2 | 1,361 | 69 |
| Loading pauses until the queue has drained | Silent zone | 100,000 | 30 | 3.5 | 411 | 71 to 140 |
| The same, with memory for a quarter | Crash | 100,000 | 30 | 1.25 | 49 | 71 to 140 |
| The same, all resident | Crash | 75,000 | 60 | 27, with 26 of collateral | 143 | 118 to 305 |
| Final | Crash | 50,000 | 60 | 3.65 | 46 | 117 |
| Final | Silent zone | 50,000 | 60 | 1.55 | 350 | 86 |
| Final | Silent machine | 50,000 | 60 | 1.50 | 168 | 43 |
| Final | Doubling | 50,000 | 60 | 0.25 | 0 | 117 |

The targets of 0.3, 0.4 and 0.6 s are **not shown**. Slots are served after 0.25 to 0.5 s, and the rest is single late requests: a window has about 60 requests, so
one makes it late. A quiet machine and a larger fraction should separate the server from the noise and from that rounding.

**New keys miss.** The hot keys were all there after a takeover, yet about 1% of the operations needed a fetch, apparently most of them for purchases' receipts. A successor does not know which keys are
absent. Those fetches waited up to 250 ms behind the scans, whose floors are above a scaled disk's limit. The scheduler finds a volume's limit only through stalled WAL writes, and the benchmark limits only reads.

**The read limit** (`scheduler/read_limit.rs`) keeps loading at half of the rate at which reads stalled. In the model of a token bucket, 0.3% of the fetches then take over 50 ms, against 28 to 46%.
Three guesses were wrong. Reads counted at their start gave limits between half and 1.7 times the real one. Suspending the rate after 200 ms of further stalls let any burst of other reads end it. And after a zone's loss, the
queue of 24 scans outlasted even 1.5 s. Lowering the floors for everyone was rejected, because they are what ends an overload by fetches.

**The generator's probes** read an absent key of each failed slot. After a silent zone that was 600 fetches at once on a disk of 150 IOPS, whose refusals caused more probes. They now read a key in use.

**Doubling was still cold** in the first run. Every owner then has two groups of other nodes, which made the moves urgent. With that fixed nothing failed, but no slot had moved when the run ended after 145 s. The bound at half of 3,000 IOPS is
1.05M keys times two reads over three disks, or 470 s, and the new successors read as well. So a doubling on such disks probably reaches the wait of 8 minutes, and moves partly cold. That was not run.

**Large values were hot at once.** A value over 8 KiB counted as reused from its creation, so a preload filled the lists. That now starts at 256 KiB.

**With memory for a quarter**, successors that loaded while no requests ran made eviction remove keys in use, and the cluster was late before the fault. The benchmark now restores its caches afterwards.
Eviction has only one bit for each key, so a successor that fills a large part of the limit within a minute can do the same under load.

**Cost.** RSS of all processes rose from 5.42 to 5.95 GB, or 10%. The CPU time was not measured in alternating runs. By thread, following, sweeping and the replicas' reads took about 0.37 of 2.4 cores at 1,250 operations per second and node,
and 0.6 of 5.1 at 25,000, with 2,731 slots on each node. That is 18% and 14% more, and misses the target of 10%. Much of it is polling each slot's log every 100 ms, which `FollowLog` could replace.
