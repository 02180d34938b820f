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
| Delay `TRYAGAIN`, to slow the retries | It would suit this generator, whose retries have their own connections, and delay every slot of a multiplexed client |

The backlog and the retries are load above the peak, and the client decides their rate. The generator lets them use
25% of the connections. `--retry-percent 1` shows the server's own share of the delay.

## BUSY for a script that only waited

On a machine with twice as many runnable threads as cores, the low-priority loader took 4 to 8 s for a 9 MB key. A
script that had waited for it was then past `busy-reply-threshold`, and a read got `BUSY`, which clients do not retry.
The promise check caught it. Waits for fetches no longer count. The slow load under CPU starvation remains.
