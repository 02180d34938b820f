# CPU time at saturation, and how often a saturated loop confirms reads

**Problem.** The targets are twice the durable peer's operations per CPU-second at depth 1, and 2.5 times at depth 16. With lease reads, cluster version 4 had 2.0 and 2.4.

**Method.** Closed-loop `game` on the reference cluster, with 200,000 players, for 5 s, on a 32-core machine that ran nothing else. The build has paced appends, and no
profile-guided optimization. Each cell has two runs. Runs this short include the flush of the preload, which is up to 4 µs at depth 1.

| Depth 1 | Thousand per second | CPU µs | Of which event loops | Lease threads of storage |
|---|---|---|---|---|
| Zone mode, a round every 0.2 ms | 376, 415 | 39.1, 37.0 | 27.5, 25.1 | 3.3, 3.0 |
| No round while the loop has other work, for up to 0.9 ms | 401, 373 | 38.0, 39.4 | 26.2, 27.5 | 2.7, 3.3 |
| The interval grows with saturation, up to 2 ms | 327, 348 | 44.0, 41.6 | 29.2, 27.3 | 3.3, 3.1 |
| The same in quorum mode | 298, 322 | 48.3, 45.9 | 31.9, 29.7 | 4.9, 4.7 |
| Lease mode | 436, 561 | 31.9, 25.6 | 24.4, 20.6 | |
| Durable Valkey | 118, 141 | 46.2, 39.9 | | |

| Depth 16 | Thousand per second | CPU µs | Of which event loops | Lease threads of storage |
|---|---|---|---|---|
| Zone mode, a round every 0.2 ms | 1,678, 1,630 | 9.6, 9.8 | 6.5, 6.5 | 0.69, 0.71 |
| No round while the loop has other work | 1,447, 1,708 | 10.7, 9.4 | 7.0, 6.5 | 0.83, 0.60 |
| The interval grows with saturation | 1,868, 1,875 | 8.4, 8.4 | 5.9, 5.8 | 0.33, 0.26 |
| Durable Valkey | 577, 551 | 11.7, 12.4 | | |

Skipping rounds in a busy loop did nothing, because the other loop or the timer sent them. A longer interval gains 13% at depth 16, and loses 15% at depth 1.
There a node has only 167 requests, so a loop soon has nothing but replies that wait for the next round.

**Kept:** the interval is half of the time that the last request had queued in its socket, and at most what the saturation allows. The queue is then long enough to keep the
loop busy until the next round. On one node, the wake-ups of the lease threads per operation at depth 16 fell from 0.016 to 0.006.
Three later runs of the reference cluster did not confirm the prototype's gain: they needed 7.8, 9.8 and 9.8 µs at depth 16. That build had other changes too, and was not run without the rule.

**Released replies count as queue too.** One saturated loop with 500 connections still sent 2,400 renewals a second instead of 500. A round gives reading and replying the same time, and a reply costs
more, so the backlog was in the queue of replies and not in the sockets. Each of those now counts for 8 µs. In three alternating runs, the lease threads then needed 0.6, 0.5 and 0.4 µs per operation
instead of 0.7, 1.6 and 1.3, and the node served 69, 71 and 88 thousand a second instead of 77, 69 and 72. The reference cluster needed 9.0, 9.7 and 8.5 µs at depth 16 instead of 10.1, 10.5 and 8.2,
and the same as before at depth 1. Only the first of those differences exceeds the noise.

**The capacity of one loop** seemed to have fallen since cluster version 5. Before that change, four alternating runs gave 67 to 74 thousand a second for that version, and 55 to 78 for version 6. In their
profiles, user space had 24 and 28%. The loop now also sends the confirmations, for which version 5 used another third of a core. So a loop serves up to a tenth less, and a node needs less CPU time.

## Why the targets are out of reach

Even without confirmations, the ratio at depth 1 is 1.5. The kernel has 61% of an event loop's profile at depth 1, nearly all of it in TCP, which the peer pays too.
In user space, no function has 5% at depth 1, and prefetching, which is the wait for memory, has the most at depth 16.

| Suspect | Share of the event loops' profile |
|---|---|
| Parsing each request and finding its command twice | Both passes together take 1.1% at depth 1, and 2.8% at depth 16 |
| Waking a storage node for a message | 4 to 5% |
| The scripts' shared semaphore, and the sampling of hot keys | Neither is among the first 70 functions |
| Contention for locks and for loop 0 | Under 1% in `futex` and `eventfd` |

**Not built: confirming a request by a round that was sent after its kernel timestamp.** Queued requests would need no wait and no second turn. But the safety of a read would
then depend on the wall clock, and on how the kernel merges the timestamps of coalesced segments.

**A wrong guess.** The first runs put confirmations at half of the CPU time. Compilers were using the same cores, which multiplies the cost of a wake-up.

## Without pinned threads

150,000 operations per second, two runs each. Figures are read p99 in ms.

| | 1 ms between zones | Loopback |
|---|---|---|
| Pinned | 1.5, 1.0 | |
| **Not pinned** | 1.9, 1.3 | 1.0, 1.1 |
| With time slices of 100 µs for event loops and append threads | 3.3, 5.2 | 1.7, 1.7 |
| With generator threads that yield when idle | 2.7, 1.4 | 9.5, 1.6 |

Neither change was kept. Short slices let those threads preempt the lease thread, whose wait for a core grew by half.
A later build had 2.7 to 3.2 and 1.8 to 2.2 ms without pinning, and 0.9 to 1.0 with it. The cause of that rise is not known.
