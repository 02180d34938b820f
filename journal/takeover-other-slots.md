# Keeping other slots fast during a takeover

**Problem.** At peak load, slots that a fault did not touch reached a read p99 of 142 ms or more, and some of their
requests timed out. P5 says that they are unaffected.

**How the delay spreads.** A node has about 170 client connections, of which 20 are busy on average. Anything that
holds 150 more makes every slot of the node wait for a connection: fetches that take 15 ms at 10,000 a second, or
commits that do. So a read p99 of 70 ms need not mean that any read was slow in the server.

## Causes

Per-second percentiles hid the sequence. A trace of every request, cut into 50 ms intervals by node, showed four phases.

| When, after kill -9 | Cause | Evidence |
|---|---|---|
| 0 to 0.4 s | Scans fill the disk's one queue, and WAL writes wait behind them | Write p50 rose to 44 to 88 ms before any claimed slot was served. With the data in tmpfs it stayed under 4 ms |
| From 0.45 s | The first fetches made the storage nodes start about 400 pool threads | 1,250 of 6,700 fetches took 48 to 384 ms, in tmpfs too. The profile had 55 to 88 new threads per 100 ms |
| 0.45 to 0.6 s | Clients send their backlog, 250 ms of the dead node's traffic, at once | All claimants queue together, and drain linearly |
| Until a 5M-member board is loaded | Each member fetch costs about 400 µs of CPU and a disk read per section. Each refused rank query is retried nine times | One node queues, and the others do not |

## Changes

Scans are now bounded in bytes in flight, and large keys load faster; the entries on loading have those figures.

**Cheaper and fewer member fetches** (60f3e7b). A fetch copied the slot's open memtable chunk, up to 256 KiB, and
hashed every member in it. It now seals a chunk over 16 KiB, which then gets an index. At most eight commands wait
for members of one key. Other slots' read p99 in ms, on the reference cluster at peak load, when the board's owner
is killed (two rounds each):

| Event loops | Second of the fault, before | After | Next second, before | After |
|---|---|---|---|---|
| 2 | 88, 52 | 70, 75 | 58, 32 | 9.7, 8.5 |
| 3 | 71, 39 | 71, 86 | 3.1, 7.6 | 0.47, 1.7 |
| 4, with up to 7% steal after | 79, 67 | 71, 98 | 5.3, 3.9 | 7.9, 21 |

We had guessed that the event loops were saturated. The first second did not depend on their number, which led to
the trace.

**Fixed fetch threads** (1bf4e01). Eight threads start with the storage node. In the traced case, the fetches over
24 ms fell from 1,320 of 6,700 to 1 of 3,850 (one run each, at 150,000 and 100,000 ops/s). On the reference cluster
this commit alone changed nothing measurable, because by then faster scans loaded the small keys during the lease
wait: the fault's second had 2 to 41 ms before and 1 to 71 ms after, in six rounds each.

**Index blocks are read during the lease wait, and fetches are shed.** These matter when the data does not load
during the lease wait. Three compute nodes, 70,000 ops/s, `--max-load-rate 10MB`, three alternating runs on a
disk shared with other work:

| | Other slots' read p99 in the fault's second, ms | Outage, s |
|---|---|---|
| Both | 0.9, 2.4, 3.3 | 0.67, 0.70, 0.90 |
| No shedding | 18, 9.2, 7.3 | 0.56, 0.61, 0.51 |
| No early index reads | 3.1, 2.5, 37 | 0.90, 0.80, 0.85 |

Shedding trades the outage of rarely used slots for the latency of all others. P5 asks for that trade. A slot's first
waiter was then given twice the queue limit, to win some of the outage back; that was not measured by itself.
Shedding ends 4 s after the claim, and never applies to a planned move or to an evicted key of another slot.

## Rejected

| Option | Why not |
|---|---|
| Keep all indexes and filters in the storage node's memory | About 0.5% of the data per replica, all the time, for what the lease wait can read |
| Pace the backlog in the server | Holding a command occupies its connection, and refusing it costs as much CPU time as executing it |
| Delay every `TRYAGAIN`, to slow the retries | It would suit this generator, whose retries have their own connections, and delay every slot of a multiplexed client |

The backlog and the retries are load above the peak, and the client decides their rate. The generator lets them use
25% of the connections. `--retry-percent 1` shows the server's own share of the delay.

## BUSY for a script that only waited

On a machine with twice as many runnable threads as cores, the low-priority loader took 4 to 8 s for a 9 MB key. A
script that had waited for it was then past `busy-reply-threshold`, and a read got `BUSY`, which clients do not retry.
The promise check caught it. Waits for fetches no longer count. `takeover-load-window.md` covers the slow load.

## Where the remaining delay is

These runs have one event loop per node, on 12 to 16 cores of a busy machine (see `takeover-load-window.md`).

The generator now also reports the p99 from the actual send. In a traced crash on tmpfs, reads of other slots had a p99
of 2.3 to 4.1 ms once sent, while their wait for a connection grew from 10 to 106 ms, on one claimant only. In a profile with
1 GB of ballast and timeouts, the event loops were 87% busy and shared their cores. With pinned threads and 20,000 operations per
second on each surviving loop, five variants with that ballast had no timeout, and a read p90 of 0.6 to 5 ms during the backlog.

So the queue is in the generator, but its cause is a claimant with less capacity than its new load. Refusing a command
costs about as much as executing it. The reference cluster's loops are 75% busy, which becomes 90% after a crash and 112% after a
zone loss. `pause`, `zone-loss` and `30M-members` were not profiled.

The generator's retries were not changed. It makes about 9 attempts in 250 ms, between redis-py's 16 in 0.4 s and
ioredis's 17 in 1.7 s.

**Delayed refusals** (df155cc). `TRYAGAIN` for a loading key waits 5 ms, but ends with the connection's next command, which
removes the objection above. At most 64 wait. With a board that loaded for the whole run, alternating:

| | Refusals | Other slots' read p99, ms | Steal, % |
|---|---|---|---|
| At once | 17,888, 17,672, 17,727 | 12, 82, 10 | 1.7, 5.5, 4.6 |
| Delayed | 7,465, 7,127, 7,074 | 0.5, 9.7, 6.6 | 0.1, 2.9, 4.6 |

**One shared turn for claimed slots lost** (3ec90d1, removed in df42666). For 4 s, their unpipelined commands waited in a queue that
released one per round of the event loop. With it on half of the nodes of the same run, those had the lower read p90 during the
backlog in four of eight runs. Traces showed faster reads once sent, and a longer wait for connections.

**Yielding in the generator's busy poll** gave 24, 3.7 and 3.5 ms against 4.6, 7.3 and 7.3, in the order of their steal. It was a
patch of one line and was not committed.

**Batched fetches** (3eaf0b8). In one pair of runs, other slots' read p90 during the backlog was 0.63 ms with them and 1.36 without,
which is within the noise. They are meant for links that limit packets, where they were not measured by themselves.

## First reads

Microseconds (p50/p90) in a fetch for a 0.7 GB slot that was loading, on tmpfs, two runs each:

| | Lock, for the ticket | Storage | Lock, to install | First reads' p99, ms |
|---|---|---|---|---|
| Scans contend for the slot's lock | 16/119, 30/312 | 903/2,576, 1,158/2,678 | 19/316, 39/304 | 7.9, 9.1 |
| **They first take a lock of their own** (5e2244c) | 16/84, 27/118 | 866/2,382, 929/2,196 | 18/108, 29/159 | 6.7, 7.3 |

A fetch wakes six threads in turn, and reads of resident keys had a p99 of 7 to 10 ms before the fault in these runs.
On the real disk, first reads' p99 was at most 7.3 ms with all changes, against 15 and 17 before (two rounds each).

## On the whole reference cluster

Eight generator threads run at 94% of their capacity, so they had none for a backlog. With `--threads 12 --pin-threads`,
a crash has a read p99 of 0.3 to 1.1 ms on other slots in rounds with at most 0.6% steal, with the default retries.

Commit 72772fe has two more designs, and 569bd5d removed them. One cluster alternated between the variants. Each entry is
a crash's read p99 on other slots in ms, with the round's steal:

| Variant | Rounds | Outage, s |
|---|---|---|
| All claimed slots at once | 17 (1.5%), 140 (3.6%), 135 (4.5%), 166 (4.5%) | 0.54 to 0.65 |
| In 12 steps of 25 ms, to spread the backlog | 0.37 (0%), 0.66 (0.4%), 20 (2.2%), 13 (3.5%) | 0.87 to 0.96 |
| Event loops sleep when idle | 0.32 (0%), 0.37 (0%), 0.28 (0.2%), 4.9 (0.7%) | 0.43 to 0.51 |
| They poll for 200 µs first | 0.18 (0%), 0.28 (0%), 64 (0.5%), 1.7 (0.8%) | 0.49 to 0.61 |

Steps seem to help under steal, but the outage ranks above tail latency, and they add 0.3 s to every one.

Twenty spinning threads saw no steal, so we guessed that it arises when a halted vCPU wakes, and that polling would
avoid it. Polling cost 40% more CPU time, and the bad rounds remained.

**A regression that was not one.** Three alternating zone losses on a machine without steal (300,000 players) gave 0.7, 0.8 and
2.2 ms at 8301129, against 8, 13 and 14 with the load window. Three more gave the reverse, and none of the suspects
(351d98b) helped. The seed probably decides, through the number of hot slots and boards in the lost zone.

| Variant | Other slots' read p99, ms |
|---|---|
| 8301129 | 38, 4.6, 8.3 |
| **Current** | 1.6, 0.5, 1.0 |
| An initial window of 24 responses | 0.5, 0.4, 45 |
| No batching of fetches | 32, 1.0, 29 |
| No delay of refusals | 3.7, 0.9, 3.2 |
| All three | 17, 3.7, 49 |

In those runs, write p99 during a drain was 2.2 to 2.6 ms, against 1.5, 1.8 and 4.8 at 8301129. That was not examined.

**Shedding could starve a slot.** With 8 GB on the failed node, five outages were 0.57, 0.60, 0.82, 0.89 and 1.34 s. The long
ones began after the takeover, on a few slots: presumably those had used their one admission with precedence, and then lost
every later one. A slot now regains precedence after 150 ms of refusals (5a3381e). With 33 GB and far more steal, outages
were then 0.61 to 0.80 s. The 8 GB case was not repeated.

**Three event loops** did not absorb a zone loss either: other slots had 3,600 to 24,000 timeouts per round, against 11,000 to
232,000 with two. Steal was 10%, and only six cores remained for storage and loading, so this does not settle it.
