# Measuring recovery as clients see it, and where it goes

## The problem

The first release published the longest *outage* of a slot: the time until it answers anything. A slot that then refuses or delays
most requests counted as recovered. With loading limited to 1 MB/s, the owner of a 5M-member board "recovers" in 0.61 s by that
measure, and clients see late requests until the run ends.

## The measure

A request is late if it fails, is refused with TRYAGAIN or CLUSTERDOWN, or takes over 50 ms (100 ms on separate machines). Recovery time is the
total length of the 50 ms windows in which over 1% of the failed nodes' requests are late. Collateral is the same for the other slots.

| Choice | Alternative | Why |
|---|---|---|
| Each generator reports counts per window | Each reports its own recovery time | The 1% rule is not additive: one late request is over 1% of a generator's 40, and under 1% of all six's 250 |
| Windows by intended send time | By completion | A timeout would move its window by 250 ms, and a stall would leave empty windows, which look healthy |
| First answer is the longest outage | Time from the fault to each slot's first success | At 5 requests a second per slot, the last of 2,731 slots is first asked after 1.4 s, whatever the server does |
| Overlapping outages of one slot end with the earliest answer to any generator | The longest of any generator, as before | Each generator sees a sixth of a slot's requests, and so misses most of its early answers |
| Every CLUSTERDOWN makes a request late | Only a claimant's | The generator cannot tell a claimant from a deposed owner. This can only overstate |
| `merge` aligns a generator that started late | Refusing it | Built first ("Report recovery time and collateral in tercet-bench"). The guess was that 6 s suffice to start. With 70M players, most generators needed 6.5 to 7.3 s, and three runs could not be merged |

A pause used to stop its targets one by one, waiting for each. It now signals all of them and their descendants first, so a zone goes silent at once.

A fault's time on separate machines need not be exact, since only late windows count. It must not be too late: with the exact time, 0.1 s of
recovery fell before the fault, from requests in flight and clock skew. The figures below use a time 0.2 s early.

## b3146ed on one machine

32 cores, at most 0.7% steal, one run each of `tercet-bench suite recovery`, shortened to 7 s after the fault (15 s for the board). No other slot had a failure or a late window.
The zone row is from a slightly later server, with no change to takeovers.

| Case | Recovery, s | First answer, s | Failures | TRYAGAIN | Other slots' read p99 (worst second), ms |
|---|---|---|---|---|---|
| `crash` | 0.85 | 0.47 | 12,072 | 5,272 | 0.28 (0.55) |
| `silent-machine` | 2.35 | 1.57 | 62,592 | 27,323 | 0.35 (9.4) |
| `silent-zone` | 1.70 | 1.60 | 81,557 | 16,019 | 0.58 (2.0) |
| `board-owner` | all 15 | 0.61 | 66,987 | 206,392 | 0.42 (1.4) |

`tercet-bench suite cold`, median of three rounds:

| Case | Operations/s | Read p50/p99, ms | CPU µs per operation | Disk reads, KB per operation | Page cache at the end |
|---|---|---|---|---|---|
| `cold-node` | 25,000 | 3.97/5.95 | 186 | 0.67, 8.7 | 2.5 GB |
| `cold-get` | 51,400 | 18/30 | 123 | 0.63, 10.1 | 2.5 GB |
| `resident-get` | 395,700 | 2.3/3.9 | 10.2 | 0 | 0 |

There is less than one read per operation because the page cache fills during a round, three replicas sharing 125 GiB. `quarter-memory` did not
finish within the 200 s that it was given, and has no figure.

## b3146ed on separate machines

6 compute nodes of 8 cores with 11.7 GB each, 15 storage nodes, 90,000 operations per second. The idle round trip was 3.1 to 5.3 ms on seven links and 8.5 ms on one,
with single outliers up to 350 ms. A machine received 153 MB/s in one plain TCP stream, 217 in two and 342 in five. Compute machines lost 0.05 to 1.3 cores to steal.
Healthy, read p99 was 15 to 25 ms and write p99 25 to 40, with no late window. Silent nodes were stopped with SIGSTOP. No answer was wrong.

| Fault | Recovery, s | First answer, s | Collateral, s | Failures: own, other slots | TRYAGAIN |
|---|---|---|---|---|---|
| Silent machine | 5.9 | 1.86 | 0.1 | 26,427, 0 | 120,503 |
| Another machine, for 30 s | 10.4 | 1.92 | 0 | 46,148, 0 | 206,255 |
| The first machine partitioned for 15 s; includes its slots' return | 9.25 | 2.06 | 0 | 22,974, 0 | 76,207 |
| The leader's zone silent, during the preload's compaction | 25.4 | 3.01 | 19.9 | 125,979, 71,884 | 161,093 |
| The same, later | 58.9 | 3.90 | 56.4 | 358,361, 351,399 | 141,540 |
| The same, a third time | 21.1 | 2.90 | 18.2 | 172,472, 66,743 | 215,524 |
| The same, disks capped at 3,000 IOPS | 47.1 | 5.33 | 43.3 | 391,315, 472,133 | 200,062 |
| One zone 40 ms slower | 26.2 | 0.90 | 20.9 | 2,201, 3,911 | 0 |
| The same with 1% loss | 38.9 | 1.45 | 31.4 | 4,358, 4,582 | 0 |

The slow zone's first slots left after 4 s, and one of its nodes had none after 41 s. Write p99 stayed above twice healthy for 56 s, and with loss until the run ended.
These two faults began 3 s and 1 s after their nominal time, so their figures cover 57 and 59 s. The partitioned node had all of its slots back and resident 101 s after the heal.

### The zone loss

Mean per surviving machine, from 3 to 10 s after the fault, in the first two runs:

| | Healthy | Zone lost |
|---|---|---|
| Compute: cores in use, of 8 | 2.2 to 2.5 | 4.0 to 4.2 |
| Its three event loops | 0.7 to 0.8 | 1.0 |
| Its loader and fetcher threads | 0 | 0.9 to 1.1, and 0.2 to 0.3 |
| Its tunnel, which is one thread | 0.6 | 0.8 |
| Received, MB/s | 2.2 | 144 to 157 |
| Mean commit, ms (by node, 4 to 18 s) | 3 to 7 | 15 to 45 |
| Fetches per second, and their mean, ms (the same) | | 2,000 to 4,200; 30 to 78 |
| Storage: cores in use, of 3 | 0.7 to 0.8 | 1.1 to 1.4 |
| Its fetch threads | 0 | 0.3 to 0.4 |
| Its disk reads per second, and MB/s | | 1,700 to 2,300; 60 to 91 |

The four suspected causes:

1. **A miss is expensive: true, but not the limit here.** A fetch costs about 250 µs of storage CPU time and 1.5 disk reads, scans included. No role's cores and no uncapped disk were
   near saturation on average. Yet a fetch takes ten times the round trip, so it spends its time in queues.
2. **Loading hurries: the main cause.** It takes as much as one plain stream can carry, through the same tunnel thread as commits and clients. Commits, which read no disk, slow down
   about sixfold. The slow zone, with few fetches and the same loading rate, has similar collateral. By Little's law, 3,900 fetches of 60 ms and 4,500 writes of 30 ms hold 370 of a node's 600
   connections on average, and the other slots wait for them. A run with loading switched off would isolate this, and was not made.
3. **A board cannot be served cold: confirmed on one machine** by `board-owner`. Here each silent failure had over 76,000 TRYAGAIN replies; they were not attributed to keys.
4. **Detection is slow: true, and the smallest part.** In the second run a leader was elected after 0.9 s and assigned the slots after 1.4 s, of 59. It marked the silent storage nodes down after 2.2 s.

Not expected:

- Over half of the loader's CPU time is the kernel zeroing fresh pages, which these virtual machines presumably first get from their host. The fetcher pays it too.
- The second run was still late when loading had fallen to 54 MB/s. Steal on compute machines was 0.8 cores then, against 0.2 in the first run. The cause was not isolated.
- A healthy storage machine already does 2,300 to 2,800 disk writes a second. Under a cap of 3,000, fetches get only what commits give up: 1,400 reads beside 1,600 writes.
- With 10,800 connections in place of 3,600, a healthy compute machine receives 33,500 packets a second in place of 21,000, and its tunnel takes 0.7 cores.

## 309210f on separate machines

The same layout and load, with paced loading, successors, warm returns and the short failure detection. The build had no LTO. Each run began once all slots were
back and resident, and the successors held their large keys. The idle round trip was 2.3 to 4.7 ms on seven links and 42 ms on one. A machine received 39 MB/s
in one plain stream, 127 in two and 272 in five, in one probe of 3 s. Healthy, read p99 was 14 to 20 ms and write p99 20 to 34 in most runs.
Steal is in cores of 8, as the mean (worst machine) of the surviving compute machines. Every run is listed, and no answer was wrong. Only the first of each silent fault and the capped one last 60 s; the others
last 30 s, because nothing was late after the first second of the long ones. So the figures for a slow zone cover half of b3146ed's period.

### Silent machine and zone

Times are seconds. No run had a TRYAGAIN reply, or a failure on other slots. The rows marked "earlier" are from a development build before this commit, on other machines.

| Fault | Recovery | First answer | Collateral | Failures | Steal |
|---|---|---|---|---|---|
| Machine: b3146ed, median (worst) | 9.25 (10.4) | 1.92 (2.06) | 0 (0.1) | 26,427 (46,148) | |
| Machine, earlier | 0.45 | 0.51 | 0 | 2,148 | 0.36 (0.65) |
| Machine 1 | 0.35 | 0.45 | 0 | 615 | 0.14 (0.51) |
| Machine 2 | 0.35 | 0.53 | 0 | 1,167 | 0.74 (1.93) |
| Machine 3 | 0.45 | 0.54 | 0 | 2,529 | 0.40 (1.10) |
| The leader's zone: b3146ed, median (worst) | 25.4 (58.9) | 3.01 (3.90) | 19.9 (56.4) | 239,215 (709,760) | |
| Zone, earlier | 0.50 | 0.50 | 0 | 5,250 | 0.18 (0.53) |
| Zone 1 | 0.55 | 0.53 | 0 | 7,471 | 0.17 (0.61) |
| Zone 2 | 1.30 | 0.80 | 0.55 | 10,274 | 0.42 (1.55) |
| Zone 3 | 0.65 | 0.56 | 0 | 7,589 | 0.69 (1.35) |

The steps, from the logs, in seconds after the fault. Clocks agree within tens of milliseconds.

| Run | Leases expire at storage nodes | Leader elected | Slots assigned | First claim begins | Last slot served |
|---|---|---|---|---|---|
| Machine, earlier | 0.17 to 0.21 | | 0.23 | 0.27 | 0.33 |
| Machine 1 | 0.12 to 0.18 | | 0.15 | 0.24 | 0.27 |
| Machine 2 | 0.09 to 0.14 | | 0.12 | 0.20 | 0.26 |
| Machine 3 | 0.16 to 0.22 | | 0.18 | 0.24 | 0.30 |
| Zone, earlier | 0.12 to 0.21 | 0.23 | 0.23 | 0.29 | 0.35 |
| Zone 1 | 0.11 to 0.18 | 0.25 | 0.26 | 0.33 | 0.42 |
| Zone 2 | 0.10 to 0.44 | 0.28 | 0.29 and 0.42 | 0.37 | 0.57 |
| Zone 3 | 0.11 to 0.19 | 0.22 | 0.23 | 0.30 | 0.41 |
| Zone, capped disks | 0.07 to 0.27 | 0.28 | 0.33 | 0.41 | 0.53 |

The first answer comes 0.1 to 0.3 s after the last slot is served. That is presumably the generator's 250 ms timeout and slot-map refresh. Claimants then load at 36 to 91 MB/s, so residency takes
over a minute: after 60 s, 178 of a machine's 2,731 slots were still partly resident, and about 1,750 of a zone's 5,460.

Zone 2 missed both targets. One of its nodes was assigned 0.13 s after the other. One survivor lost up to 2.3 cores to steal, and the 5 s before the fault already had 0.3 s of late windows and one
failure. Other slots' write p99 passed 100 ms in one second before the fault and two after it. Steal is the likely cause, and was not isolated.

### One zone 40 ms slower

Times are seconds from the onset. Write p99 is in ms per second: the median before the fault, then the median (worst) from the third second after the onset. No run had a TRYAGAIN reply.

| Loss, connections | Recovery | First answer | Collateral | Failures: own, other slots | Marked slow | Last slot moved | Write p99 | Other zones' write p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|
| None, 3,600 | 0.60 | 0.20 | 0 | 0, 0 | 1.30 | 2.06 | 27; 45 (53) | 24; 37 (43) | 0.33 (0.78) |
| 1%, 3,600 | 1.60 | 0.20 | 0.70 | 0, 0 | 1.41 | 2.28 | 28; 50 (131) | 27; 43 (130) | 0.45 (0.94) |
| None, 10,800 | 4.90 | 0.51 | 2.95 | 212, 323 | 1.39 | 2.20 | 27; 82 (270) | 27; 70 (261) | 0.42 (1.26) |
| The same | 6.55 | 0.48 | 3.80 | 377, 132 | 1.38 | 2.16 | 28; 94 (238) | 23; 85 (211) | 0.37 (0.94) |
| 1%, 10,800 | 5.25 | 0.29 | 2.70 | 0, 0 | 1.32 | 2.08 | 34; 90 (138) | 34; 78 (133) | 0.39 (0.91) |
| The same | 6.20 | 0.45 | 2.75 | 68, 0 | 2.30 | 3.10 | 27; 93 (161) | 29; 81 (138) | 0.60 (0.97) |

Detection takes 1.3 to 1.4 s (once 2.3), and the handoffs 0.8 s. With 3,600 connections write p99 then falls to just under twice healthy, but the other zones' slots stay at 1.5 to 1.6 times,
against a target of 1.25. With 10,800 connections both stay near three times healthy. A survivor then receives 55,000 packets a second in place of 33,000, and its tunnel thread takes 0.9 cores in place of 0.83.
Loading goes on at 39 to 93 MB/s, as it does with 3,600 connections, so the pacer does not give way to this queue. A run without loading would show how much it contributes, and was not made.

The wait before the slots return doubles with each evacuation, as designed. The cluster settled 13, 20, 43, 82 and 164 s after the first five runs, and had not after 180 s of the sixth.
That cost the time for a third run with 10,800 connections. Restarting the controllers cleared the wait.

### Return after a 15 s partition

A different node each time, which scanned no bytes on its return. b3146ed took 101 s. The first four times are seconds after the heal, and resident is the first status, sampled once a second, with no partly resident slot.

| Run | Marked up | First claim begins | Last slot served | Resident by | Served by others after the partition began | Recovery | Collateral | Steal |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.20 | 2.83 | 2.93 | 4.0 | 0.39 | 0.50 | 5.85 | 1.11 (2.91) |
| 2 | 0.20 | 2.89 | 2.98 | 3.8 | 0.44 | 5.35 | 0.75 | 0.39 (1.50) |
| 3 | 0.20 | 2.88 | 2.93 | 3.4 | 0.38 | 0.55 | 0 | 0.73 (1.61) |

Recovery and collateral cover the partition and the 10 s after it. No other slot had a failure. From the ninth second of run 1 onwards, one machine lost 3 to 4 cores to steal whenever it served, and run 1's latency rose at that time.
It was the partitioned node of run 2, whose slots were late for 1.3 of the 5 s before the fault, and had 443 timeouts after their return.

### Silent zone with disks capped at 3,000 IOPS

| | Recovery, s | First answer, s | Collateral, s | Failures: own, other slots | TRYAGAIN | Steal |
|---|---|---|---|---|---|---|
| b3146ed | 47.1 | 5.33 | 43.3 | 391,315, 472,133 | 200,062 | |
| 309210f | all 60 | 4.85 | 32.15 | 542,467, 94,585 | 2,498,321 | 1.01 (2.99) |

This misses the target of no failure on other slots, and its recovery is worse than b3146ed's. The run began with the same machine losing 4 cores, a write p99 of 95 to 246 ms and 1.6 s of late windows in 5.

**The controller evacuated that machine 0.6 s after the zone was lost**, while its claims were 0.1 s old. Its own 2,730 resident slots thus became cold on the other three nodes, beside the zone's 5,462,
on disks that were already at their cap. It was restored after 10.7 s, and other slots' read p99 fell from 280 ms to between 35 and 247. So an evacuation during a takeover can make healthy slots cold when
storage cannot serve them. The run of `cold-fetch-client.md` had no failure on other slots in 25 s. The lost zone's slots recover in neither: the disks gave 1,700 reads a second.

The 2 GB log tail was not measured on separate machines at this commit.

## One machine, after the rewrite

`tercet-bench suite recovery --systems tercet --cases=CASE -- --duration 10s --rounds 5`, twice, on 32 otherwise idle cores. Seconds, as the median (worst).

| Case | dc27d91, at most 0.1% steal: recovery; collateral | 467c33a: recovery; collateral | Its rounds, as steal: recovery |
|---|---|---|---|
| Crash | 0.25 (0.30); 0 | 1.55 (4.10); 1.25 (3.80) | 1%: 0.30, 1%: 0.25, 18%: 1.65, 27%: 1.55, 30%: 4.10 |
| Silent machine | 0.30 (0.30); 0 | 0.50 (1.00); 0.05 (0.55) | 1%: 0.30, 13%: 0.50, 15%: 0.50, 17%: 0.30, 18%: 1.00 |
| Silent zone | 0.35 (0.45); 0 | 0.85 (2.35); 0.50 (1.95) | 1%: 0.35, 15%: 0.45, 16%: 0.85, 18%: 1.10, 20%: 2.35 |

No round had a `TRYAGAIN`. Recovery follows steal, because two successors carry 1.5 times a load that already used three quarters of their cores.
The worst round failed 16,440 requests on other slots. b3146ed spread a crashed node over all survivors, and was not measured under such steal.
Four groups per node would give 1.25 times, and were not built.

The owner of a 5M-member board, with loading at 1 MB/s, recovered in 0.50 s with a first answer of 0.32 s and 0.25 s of collateral (one run). b3146ed
was late for all 15 s.

Resident throughput fell. Thousand `game` operations per CPU-second in three alternating runs of plain release builds:

| Depth | b3146ed | dc27d91 |
|---|---|---|
| 1 | 46.3, 46.6, 52.7 | 40.9, 43.9, 50.6 |
| 16 | 161, 166, 182 | 140, 154, 173 |

A profile of `tercet dev` at 600,000 operations per second and depth 16 found no single cause. In the one pair of runs without steal, the new build had
3% more samples: half in the event loops, and a third in the threads that follow logs for successors. The cost estimate of each command is the largest new function.
A first comparison showed 18%, because only the old build had LTO.

### Looking for the lost 5%

A run's seed decides which slots are hot, so pairs with different seeds differed by up to 25%. With one seed per pair, `game` at depth 1 gave 47.6, 46.1, 43.2 and 43.8 thousand
operations per CPU-second, against the previous release's 49.6, 47.5, 48.1 and 46.6. That is 3 to 10% less. At depth 16, with different seeds, it was 160 to 169 against 176 to 180.

User code grew from 30 to 33% of an event loop's samples. No function gained more than 0.3%: the cost estimate, the limit on replies, the memory account and key sampling each add a little. The
threads for leases, followers and reports add about 2% at 250,000 operations per second. We guessed at one large cause, such as an extra system call, and the counts by call show none.

| Tried | Result |
|---|---|
| A command name's digest from two overlapping loads, without a loop | Worse: `resolve_command` went from 1.2 to 1.4% of the samples. Reverted |
| Always inlining the request parser, so that its arguments are not copied | No change in the parser or in `memmove`. Reverted |
| Profile-optimized builds of both releases | Still slower in five pairs of five, by 1 to 21%, but beside other load, so the size is unknown |

Not tried: one allocation for a connection's four objects, with the fields of a turn first. Their prefetches and misses are about 1% of the loop.
