# Replica reads ask the owner for a read index

## Problem

A follower must answer linearizably, within the time of a read at a remote owner, with few bytes between zones, and without delaying writes.
The hardest case is a slot with 20,000 writes per second, whose log always ends in uncommitted records.

## Options

The first design had the follower ask two storage replicas where the log ends. It needs to know which of those records are committed.

| Evidence of a commit | Result |
|---|---|
| Two replicas hold the record in one epoch | **Wrong.** The owner answers reads from the previous version until *it* has both acknowledgements, so a read at the follower shows a write that a later read at the owner hides. The model finds that in 10 steps. By reasoning, a rolled-back disk can also lose such a record, since it counts as verified once it has what the owner had committed |
| The same, and the owner's reads wait for uncommitted writes of their keys | Not built. It slows down reads at the owner, and the owner must know of followers before they serve |
| The commit LSN that the replicas have been told | Not built. It travels only with the next records, so a written slot needs an estimated 2.5 round trips. It also needs rules for witnesses, restarts and replica changes, a link to each storage node, and a margin for expiry |
| **Kept:** the owner's commit position, confirmed like a read | One round trip for every slot. Two links for each follower. The guarantee is the owner's in each read mode, and the answer carries the owner's time and the revision of its users |

The price is that a replica read depends on the owner's first event loop, and contains the owner's confirmation. Storage would not have kept a slot readable without an owner either,
since a log's end stays undecided until the next claim.

## What the checks found

| Assumption | Counterexample |
|---|---|
| A table may be past the index, since its records are committed | A claimant commits an adopted record before the old owner's lease ends. The follower shows it, and the old owner then hides it. So the table must be at exactly the index. 2,000 random seeds missed the weaker rule; the model and a scripted case detect it |
| A followed table may stop while a key is read from storage | Every read of the slot would wait for that disk read. The table now goes on, and replays the later records on the key |
| Every large key that is installed is exact | Its member ranges come from different LSNs, and may be newer than the index. Only a unit test detects this removal |

The simulator detects four removals (`remove_guards -- "read index"`), and passed 30,000 new seeds with 3.9M replica reads. With the owner's confirmation removed, the test of stopped clocks on real processes fails.
On real processes, 8 random schedules with 118 faults, 14 named scenarios and four drains gave 2.3M operations without a violation.

## Cost

```sh
tercet-bench compare --systems tercet --players 10000 --leaderboard-members 2000 --connections 6000 --rate 150000 --threads 6 --pin-threads \
  --zone-round-trip 1ms --client-zones a,b,c --warmup 9s --duration 4s --replica-reads --env TERCET_READ_REPLICAS=true
```

Three alternating runs on a 32-core machine that ran nothing else. Each row changes one thing from the row above it. Latencies are those of reads for another zone's slots.

| Median (worst) | p50, ms | p99, ms | Bytes across zones per operation | Of those, probes | Compute cores |
|---|---|---|---|---|---|
| No read replicas | 1.45 (1.46) | 1.9 (2.5) | 387 (392) | | 6.7 |
| A probe every 0.25 ms, records pushed every 100 ms | 3.29 (3.66) | 20 (22) | 142 (169) | 19 | 9.4 |
| Records pushed every 10 ms | 3.12 (3.15) | 14 (18) | 138 (139) | 21 | 9.8 |
| **Kept:** the owner confirms a probe without waiting for its own pace | 2.93 (3.01) | 10 (111) | 139 (139) | 22 | 9.8 |
| A probe every 0.5 ms | 2.88 (2.96) | 9.5 (20) | 132 (132) | 16 | 9.6 |

Storage used 3.0 to 3.2 cores in every row. The last row is as fast as the kept one with fewer bytes, and is probably the better constant. It was not tried at low load or with a hot slot.

An earlier series with 1,000 connections and cold followers collapsed in all 16 runs, to medians of seconds. A miss then took a probe, a fetch and a second probe in turn. The fetch now overlaps the first probe.

A replica read thus took twice as long as one at a remote owner. [replica-read-latency.md](replica-read-latency.md) has the causes, and the changes to the confirmation and to pulls that followed.
