# One comparison confirms all replicas of a slot

**Problem.** [The bug fixes](bug-fix-costs.md) added 9 to 10 µs per operation in the storage nodes, and 0.2 ms to read p99. By the second, neither had changed until 30 s after the nodes' start.
Then each [compared its flushed sections](confirmed-sections.md) with a peer, and the benchmark's 8 s held that burst. It covered all preloaded data.

| Seconds of one run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Cores of all servers | 10.1 | 9.8 | 10.0 | 10.5 | 10.0 | 12.6 | 16.0 | 15.5 |
| Read p99, ms | 0.88 | 0.70 | 0.78 | 0.78 | 0.79 | 1.36 | 1.72 | 1.42 |

A profile gave 44% of that work to reading and merging, and 27% to digests. Most of the rest was messages and thread switches, since the peer sent at least two responses for each slot.
A comparison confirmed only the replica that had asked, so three replicas scanned each slot six times.

## Design

The first replica that gets to a batch sends the slots' positions to both peers. All three compute the sum of each slot's digests at once, and exchange the sums.
Each replica whose sum equals a member's is confirmed. That takes three scans, which is the limit, since every replica must read its own sections.

- A replica skips the slots for which a peer has started an exchange in this round, so the three share the batches without roles.
- Unequal sums go to the scrubber. A slot that no peer has confirmed is compared key by key as before, with hedges and relays. So is every slot at cluster version 6.
- A slot that is unconfirmed as a whole goes to one peer, because the others have seldom restarted too.
- A thread starts a batch every 0.47 s, and a round has one thread for each 64 batches. A round of over 1.5 GiB, or with such a slot, runs at the scheduler's rate.

The checks are the same: two independent computations at one LSN, with a chance of 2⁻⁶⁴ that a difference is missed.
**The cost** of the pacing is that a flush's keys need a second replica for up to 30 s longer, or 10 s if all three replicas take batches.

## Results

The healthy case of [bug-fix-costs.md](bug-fix-costs.md#method), with release builds on a machine that ran nothing else, in three alternating runs. Latency is in ms, and CPU time in µs per operation.

| | Read p99 | Write p99 | CPU, all servers | CPU, storage nodes |
|---|---|---|---|---|
| Before (6dea199e) | 1.06, 1.18, 0.89 | 3.58, 3.82, 3.25 | 81.6, 78.9, 72.3 | 30.7, 32.0, 30.5 |
| Shared comparisons, with a batch every 0.15 s | 0.89, 0.92, 0.83 | 3.07, 3.38, 3.01 | 70.0, 71.9, 68.2 | 26.0, 26.5, 24.9 |

The seconds with comparisons still had a read p99 of 0.9 to 1.2 ms against 0.6 to 0.8, so the interval became 0.47 s.

**Wrong guess.** We first suspected the check for lagging slots, which each follower makes under the replica's lock. All work for followers was 0.3% of the profile.

## Against the previous release

The same method, for bbda1998 and 0c2781c9. The latter also has hot copies and larger hot sets. The paced round outlasts 8 s, so a second case ran for 35 s.

| Duration | Commit | Read p99 | Write p99 | CPU, all servers | CPU, storage nodes | Steal, % |
|---|---|---|---|---|---|---|
| 8 s | bbda1998 | 1.05, 0.85, 0.74 | 3.71, 3.06, 2.90 | 65.3, 64.3, 60.7 | 21.4, 21.2, 21.2 | 1.0, 0.3, 0 |
| | 0c2781c9 | 4.48, 0.82, 0.83 | 9.41, 4.29, 3.55 | 75.0, 67.8, 68.3 | 23.8, 25.1, 25.3 | 15.6, 0, 0 |
| 35 s | bbda1998 | 3.42, 2.85, 0.69 | 6.14, 5.86, 2.81 | 64.0, 65.3, 59.2 | 19.0, 18.9, 21.2 | 12.2, 12.5, 0 |
| | 0c2781c9 | 1.94, 0.84, 0.73 | 4.45, 3.39, 3.10 | 67.8, 73.7, 68.3 | 23.1, 24.4, 23.6 | 1.8, 0, 0 |

Write p99 is higher than in the table above. The interval of 0.47 s was not measured apart from the other changes, so the cause is unknown.

**Recovery.** The fixes had not slowed the takeover of a silent zone. In six runs each, the slots were served after 0.27 to 0.32 s on f55c81a2, and 0.28 to 0.30 s on 35b60240.
That is the edge of one of the benchmark's 50 ms windows. Recovery was 0.30 to 0.35 s, against 0.35 s in four runs, and 0.5 and 1.1 s in the others. The first comparison comes long after these faults.

| Recovery, s | Crash | Pause | Silent zone |
|---|---|---|---|
| bbda1998 | 0.30, 0.30, 0.30 | 0.30, 0.30, 0.30 | 0.30, 0.30, 0.30, 0.75, 0.30, 0.30 |
| 6dea199e | | | 0.35, 0.35, 0.30 |
| 6dea199e with shared comparisons | | | 0.35, 0.35, 0.35 |
| 0c2781c9 | 1.10, 0.90, 0.30 | 1.35, 0.95, 1.25 | 1.50, 1.60, 1.60, 1.50, 1.75, 1.45 |

The last row is a regression with [another cause](fixes/hot-key-loads-delay-fetches.md) than the comparisons. Its slots were served after 0.25 to 0.29 s, and 8,000 to 40,000 requests then got `TRYAGAIN`.
A small cluster on busy cores showed it too, also with `--wait-for-successors`, with a hot set of 14%, and without the shedding for an overloaded slot.

## After the recovery fix

The same method, for bbda1998 and 27174ea9, which fixes that regression. It still loaded a claimant's hot keys without pacing, which d3fd526e reverted. Steal was at most 0.1%, no answer was wrong, and no fault had collateral.

| Figure | bbda1998 | 27174ea9 |
|---|---|---|
| Read p50 | 0.40, 0.38, 0.39 | 0.30, 0.30, 0.33 |
| Read p99 | 0.88, 0.81, 0.76 | 0.93, 1.01, 1.05 |
| Write p50 | 2.21, 2.14, 2.14 | 2.02, 2.04, 2.10 |
| Write p99 | 3.07, 2.94, 2.94 | 4.19, 3.77, 4.32 |
| CPU, all servers | 64.3, 63.8, 65.0 | 72.2, 74.1, 73.9 |
| CPU, storage nodes | 21.4, 21.7, 21.1 | 26.2, 26.7, 26.6 |
| Crash: recovery in s; failed requests | 0.30, 0.30, 0.30; 757, 556, 193 | 0.30, 0.30, 0.30; 521, 574, 688 |
| Pause: the same | 0.35, 0.30, 0.30; 1,312, 1,234, 614 | 0.30, 0.30, 0.30; 432, 1,421, 1,253 |
| Silent zone: the same | 0.30, 0.30, 0.35; 384, 1,843, 3,315 | 0.30, 0.35, 0.35; 2,000, 3,926, 4,115 |

Recovery is back within one 50 ms window of the previous release, but a silent zone fails about twice as many requests.
The healthy p99 figures and the CPU time are higher in every run.

## What remained

Three alternating runs of 60 s after 5 s of warm-up, for bbda1998 and 4bbb2173, with each thread's CPU time from `/proc`. One run of bbda1998 had 22% steal, and is left out.

| | bbda1998 | 4bbb2173 |
|---|---|---|
| Read p99 | 0.74, 0.68 | 0.85, 0.80, 0.83 |
| Write p99 | 2.88, 2.86 | 3.39, 3.23, 3.42 |
| Write p99 of each fifth second in the first 30 s | 2.7 to 3.3, like the others | 3.6 to 5.2 |
| Write p99 of the median second in the last 15 s | 2.8 | 2.8 |
| Event loops, µs per operation | 37.2, 35.9 | 44.8, 44.3, 44.6 |
| Storage nodes' read threads | 0.7, 0.8 | 3.4, 3.2, 3.5 |

The period is that of the lists of hot keys. With `--hot-set-percent 14` it disappeared, while the read threads still took 1.9 to 2.4 µs. So the tail comes from successors that load the newly listed keys at once, until the lists are stable, and most of that CPU time from the comparisons.

A silent zone's median slot was unserved for 0.25 to 0.29 s in 12 runs, with either size of the hot set, against 0.23 to 0.25 s in six runs of bbda1998. Those 30 ms double the requests that exceed the timeout of 250 ms. Their cause was not found.
In one of the 12, other slots failed too, and 18,000 requests in all. Its logs were not kept.
