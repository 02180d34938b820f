# Reads on a limited disk

**Problem.** A volume at its limit queues every read until its next refill, up to 100 ms later. The [old rule](hot-successors.md) found the limit only after 200 ms of such stalls, and then gave half of it to
loading, in equal turns for all classes. Compaction's reads were not paced at all. So fetches were late in each takeover's first second, and half of the disk was idle afterwards.

## Finding the limit without a long stall

This is the first rule. [A later one](#hot-keys-at-the-volumes-bandwidth) replaced its reaction to a stall.

If reads are evenly spaced and exceed the limit by a third, the stall is a quarter of the refill period. So the rate is approached from below, like a congestion window: from 100 reads and 4 MB per second, by 10% each 100 ms.

| Choice | Reason |
|---|---|
| Two rates, and a stall lowers only one, by the mean read size | Volumes have 8 to 170 kB per operation. With one cost, the step from hot keys to scans could exceed a limit fivefold |
| An unused rate decays | A remembered rate is wrong when burst credits end |
| 20% for claimed slots, and 50% while no fetch has come for 2 s | 10% needs 6.5 s to reach 2 GB/s |
| 1% near a limit that was found three times | A stall every 3 s, of about 15 ms. After two, a fast disk with one 20 ms stall per second kept 2% of its rate, and now keeps 50% |
| A series of stalls that outlasts two decreases is noise | The first version then lifted the limit for 10 s. Now only longer stalls count, so a true limit still holds |
| A demanded large key waits only for a known limit | Growing by 10% near the limit for it made 10% of the fetches late, against 0.2% |

In the model of `scheduler/read_tests.rs`, six threads use 86 to 94% of a volume of 3,000 IOPS and 125 MB/s over 60 s, beside 250 fetches per second. The longest fetch takes 45 ms. At a twentieth of that volume, up to 0.14% take over 50 ms.
Each priority leaves the lower ones 1% of the reads.

**Floors starved the fetches.** Compaction and log reads may pass higher priorities at a multiple of the append rate. An independent test (model-run) had appends for which that exceeded the disk, and no fetch
was admitted for 40 s. A floor now takes at most a third of the rate, and fetches always get half of the reads. With half of that test's players, a silent zone then took 0.40 s to recover from, without collateral.

## Why the limit was far below an unlimited disk

On separate machines the allowed rate was 20 to 40 MB/s on disks without a limit, and a rebuild got 17 MB/s. I expected one cause: a thread that waits for a core sees a slow read. The model then got two cores that
pause for 8 ms on average, and flows that pause. It showed three causes, of which that one was the smallest. Figures are for 3,000 IOPS and 125 MB/s beside 250 fetches per second, over four seeds or one:

| Cause | Change | Before | After |
|---|---|---|---|
| An unused rate fell by 10% every 100 ms, and needed 2.4 s to return. A compute node's pacer pauses every 3 s, and its streams move between replica sets | A rate that the disk has served halves in 7 s | A load that works every other second: 6% of the disk meanwhile | 80% |
| A copy had the lowest priority but one | It has a high one for half of the disk's time, measured in the rate that each read would reach first | 1 to 3% beside any load | 46% beside scans. Beside hot keys, 70% of the bytes, and they keep 64% of the reads |
| Late threads, at 40% steal | A stall must exceed the recent delays of the pacing threads' timers | Keys 1,720 to 1,820 per second; snapshots 76 to 86 MB/s, and 2 with one seed | 2,370 to 2,430; 102 to 107 |

Late fetches at that steal are 0.1 to 0.8%, against 0.03 to 1.4% before and up to 0.3% without a limit. Without steal, the results for a throttled volume are unchanged.

| Way to recognize a late thread | Verdict |
|---|---|
| The thread's `schedstat` around each read | It misses a virtual core that the hypervisor wakes late, which is most of the steal on a half idle machine |
| An asynchronous read, which counts only if a timer has seen it incomplete | The interrupt can be on another core, and each stream needs an AIO context |
| Count only stalls in three windows in a row | At 30% steal, two thirds of the windows have one |
| **The overshoot of the sleeps that pacing makes anyway** | Some thread sleeps whenever the limit matters, and it is scheduled like the readers |

That high priority at first preceded the handoffs too, which [delayed a launch](launch.md#on-an-idle-machine). It now does so only while a peer is down or lags.

With each storage node on one core beside two busy processes, on a loaded machine, 740 MB of runs were copied in 13.3 s against 16.6 s (one run each). The allowed rates were then two to three times the used ones.

**What remains.** A disk that itself stalls for 20 ms three times a second, beside fetches that are most of its reads, still holds a scan at 2 MB/s in most seeds: the stalls could be the fetches' fault.
A load that works one second in five gets 11% of the disk instead of 5%. A longer memory would help it, but the first reads after the end of a volume's burst credits would stall fetches for 100 ms.

## Hot keys at the volume's bandwidth

**Problem.** Contiguous hot keys can load in 6 s, but only at the whole bandwidth and from the first moment. The rule above needed 3.6 s to grow from 4 to 125 MB/s, and the fetches of the loading slots, which came first, left it 3%.

A test program ran the scheduler with real threads and direct reads in a cgroup: six threads read 128 KiB for 6 s, beside 250 fetches per second, with no limit known. Three alternating runs each, on a busy machine:

| Volume | Cold fetches per second | Share of the bandwidth before | Now | Now, after 0.5 s | Longest fetch of other slots, ms: before; now |
|---|---|---|---|---|---|
| 3,000 IOPS, 125 MB/s | 10,000 | 3% | 88 to 91% | 91 to 96% | 77; 71 |
| The same | 0 | 27 to 35% | 92 to 94% | 99% | 41; 82 |
| A tenth | 1,000 | 2 to 3% | 91 to 96% | 94 to 96% | 122; 73 |
| A fiftieth | 200 | 6 to 17% | 93 to 94% | 92 to 94% | 250; 45 |
| No limit; two cores with four busy loops | 0 | 35 to 46 MB/s | 760 to 910 MB/s | | 42; 32 |

The cost is the second row: p99 of the fetches in those 6 s is 32 to 37 ms instead of 3 to 6. A volume's limit shows only in a stall, and one that saves allowance is exceeded by far before it stalls.

| Change | Reason, or its own effect |
|---|---|
| Bulk reads of keys grow by 150% in 100 ms, and with each read instead of each window | 125 MB/s after 0.5 s. With 120% it took 0.6 s |
| A stall lowers the rate only to 1.3 times the served one, and a limit needs three stalls at the same served rate | A false stall now costs little. The rate between two stalls is exact, since no allowance is left at either |
| A read that another has overtaken is no stall | It recognizes a late thread directly, so past timer delays need count only by half |
| No bulk read starts while one has been unanswered for 5 ms | At a fiftieth, six queued reads take 315 ms |
| The fetches of loading slots get only what the hot keys' threads cannot catch up on | With plain priority, they took 7% of the bytes whenever a thread was late. On busy cores: 88 to 91% before, and 95% now |
| A rate accumulates for 20 ms, and a thread polls before it awaits its turn | On busy cores, each read had waited for two wake-ups: 53% before, and 83 to 86% now |
| The spare rate needs two slow windows in a row during such loads, and uses the harmonic mean of the fetches | The stalls of the search, and late threads, had lowered it to 32 MB/s for seconds |

| Rejected | Why |
|---|---|
| Start at 125 MB/s | It fits one volume, and stalls any smaller one for a whole period. Not built |
| Blame the other rate for a stall below a known limit | Noise then produced false limits on reads: 1% of a fast disk in the model |
| No memory of noise | With a stall of 20 ms every 100 ms, a fast disk kept 1 to 5% |

**Real loads mix sizes.** A slot's hot copy takes about 35 bulk reads, and 30 to 100 reads of single keys and digests. Those now come first too. The fetches of the loading slots then keep a quarter of the bytes instead of
the 3% of the table above: the small keys load first, and fetches can serve the misses of large keys meanwhile. In the model, hot keys alone then have 81% of the bytes. After 200 single keys in a row, the slots have no copies, and fetches come first again.

**What remains.** A stall of 20 ms from another cause, twice a second, slows the growth: in the model the load then gets 83% on average and 70% at worst. The rate is 90% of a known limit at first, which the other slots' fetches share.

## A cold takeover

Without a warm successor, a node's misses exceed the disks. Pacing them costs little then, and ends the stalls: in the model, 0.2% of the other slots' fetches are late instead of 7.5%, and none is refused. On a fast disk
that is stalled for a fifth of the time, it raises the refusals from 0.7 to 4.8%.

Each waiting fetch also holds a client's connection. The claimed slots' fetches therefore have a class of their own, and a queue of 2 ms. The first version shortened it only after a refusal, which never came: 167 connections
cannot fill three queues of 25 ms. It is now also short while hot keys load, since those take the reads that fetches leave.

[A crash of a node and then of its successor](../docs/performance.md#takeover-without-a-warm-successor), on an idle 32-core machine, three runs. The build preceded the cap on floors.

| Recovery, s | Collateral, s | Failed requests of other slots |
|---|---|---|
| 3.45, 3.60, 3.30 | 2.55, 2.75, 2.55 | 42,000, 47,000, 44,000 |

The target of no collateral is **missed**. The other slots' requests wait for a connection in the generator. At a fifteenth of the load with the same 1,000 connections, no window was late during the recovery, which took 4.1 s.
At a quarter of the load, on a busy machine, recovery fell from 13.4 to 5.2 s with this work, and collateral from 10.2 to 3.9 s (one run each). The cap on floors did not change that (5.8 and 3.4 s).
What occupies the connections was not found: in one such run, fetches took 3 to 6 ms, which explains only 4 to 8 of a node's 41 connections.

**Scans keep a sixth of the reads while fetches are refused**, although hot keys have priority. Operations and bytes are separate limits, and one scan read has about 2.6 hot keys of the `population` workload.

**The scans' share of the bytes could prolong the overload that justifies it.** With a partial list, fetches alone would supply the missing keys in about 5 s. But their first refusal gives a scan of a minute 85% of the bytes, so more are refused.
Recovery in seconds, with development builds on a busy machine:

| `MAX_RELIEF_BYTE_SHARE` | `silent-zone-3000` with `--online-percent 30` and `TERCET_HOT_SET_PERCENT=14` | A second crash, whose scan takes 1.6 s |
|---|---|---|
| bbda1998 | 5.05, 5.90, 5.65 | |
| 0.85 | 13.55; on earlier builds 19.25, 58.75, 59.5 | 1.90, 4.85 |
| 0.85, and fetches do not wait for an unanswered read | 35.15 | |
| 0.4 | 4.05, 7.60, 10.70 | 5.15, 2.95 |

0.4 fails two tests of a sustained overload, in which only the scan helps, so it was not kept.

A claimant could choose its scan's class by the scan's length, but a long scan is also the only relief if many small keys are missing. The size of the fetches tells the cases apart. A scan's read has up to a thousand small keys, and six of 20 kB,
which may be unused. Fetches of such keys load at half of the bandwidth themselves. **So the scans' share falls to nothing as the mean fetch grows from 8 to 16 KiB.** That needs no message, and keeps both tests.
On an idle machine, the first case then took 2.65, 2.70 and 3.90 s, alternating with 4.10, 4.90 and 4.05 s for bbda1998. On a busy one it took 1.80 and 8.35 s, against 7.55 and 12.65. The second crash was not measured again.

## A large key that a command waits for

It was read in the class of a claimed slot, by two replicas. A sorted set of 10M members, 171 MB on disk, after a cold start, with three disks of 10.4 MB/s, on a busy machine:

| Build | Seconds until ZREVRANK | MB read |
|---|---|---|
| 40fbccf1 | 18.1, 18.6, 16.1 | 478, 489, 413 |
| Now | 8.1, 8.4, 6.6 | 171 |

The disks allow 5.5 s. `--max-load-rate` no longer applies to such a key, because an operator who slowed the background could break the limit of 10 s. Tests that need a slow load use `--max-total-load-rate`.

## The 2 GB log tail

Three alternating runs on an idle 32-core machine, at 150,000 operations per second on loopback:

| Build | Serving, s | Resident, s | Other slots' read p99 before the crash, ms | In each second afterwards |
|---|---|---|---|---|
| 40fbccf1, 3.5 to 7% steal | 0.27, 0.27, 0.29 | 10.5, 9.4, 9.1 | 1.4 to 2.9 | 1.2 to 3.6, and once 94 |
| Now, 1% steal | 0.28, 0.27, 0.28 | 8.3, 7.7, 7.5 | 0.9 to 4.2 | 1.0 to 2.4, and once 75 |

The target of 1 ms is **missed**, and it is also missed before the crash. The cause of the single long seconds was not found.
