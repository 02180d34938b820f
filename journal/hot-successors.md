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
