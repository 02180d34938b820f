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
