# Loading over real links, and on saturated cores

**Problem.** On separate machines a 2 GB slot took 22.5 s where the link allows 9. At 60 nodes one load took 264 s,
and its fetches kept the cluster overloaded. On saturated cores a 9 MB key took 4 to 8 s.

The figures here are from reserved cores of a machine whose other cores were compiling. Steal was 0 to 8%, and the
same healthy load had a read p99 between 0.3 and 50 ms. Only large differences mean anything.

## The window

A stream had a fixed socket buffer of 256 KiB, and a node had one stream per core. Two cores and a round trip of 5 ms
would allow about 100 MB/s, which is the rate that was measured.

| Option | Verdict |
|---|---|
| Resize `SO_RCVBUF` | `rmem_max` caps it, often at 208 KiB |
| A rate, with TCP's own buffer tuning | It does not bound the queue on a link that is slower than the rate |
| **Credits on the wire, from one window per node** (e22f812) | A response counts until it is processed, so the window also bounds the busy loader threads |

Every 100 ms the window grows by half, or shrinks by 30% if the commit p90 or the median lease round trip exceeds 1.5
times its base. As in Vegas, it is capped at the rate times two round trips plus 4 ms. Fetch latency is not a signal,
because it has no value without loading. Permits expire after 100 to 200 ms. Otherwise a paused replica would keep them,
and a scan that waits for a script's slot would deadlock with the large key that the script waits for.

0.59 GB, two loader threads, 6 ms between zones, and loopback shaped with `tc tbf` so that about 275 MB/s pass the proxy:

| | Resident after | Other slots' read / write p99, ms |
|---|---|---|
| Fixed buffers, 8 cores | 4.5 s | 47 / 59 |
| Window, 8 cores | 4.0 s | 24 / 38 |
| Window, 10 cores | 3.4 s | |

One run each. The last had 130 to 280 MB/s in its samples. This understates the old limit, because the replica in the
claimant's zone is not delayed.

**Wrong guess: small slots can load slowly.** The first version had the 700 MB/s floor only for large keys and slots over
256 MiB. With 2 GB of ballast and nearly saturated event loops, it then had 34,216 timeouts on other slots, against
2,971 before (one run each). Fetches took 1.7 cores there, as much as all scanning, so backing off prolongs the
overload. Every served slot now has the high floor (050209e); that run was not repeated. Only preloads have 100 MB/s.

On loopback with the real disk, a 1 GB tail was resident after at most 3.0 s with all changes, and 2.4 s before (two
rounds each). One of the new rounds had 7% steal. The other overlapped a compaction, and had a read p99 of 56 ms
on other slots, against 1.2 and 3.6. A regression there is not excluded; the initial window of 512 KiB is the suspect.

## Starvation

Lateness in µs of a thread that works 110 µs in every 200, beside a busy thread on its core, and that thread's share
beside another busy one (three runs):

| Background thread | p90 | p99 | Share |
|---|---|---|---|
| **Nice 15** | 26 to 63 | 35, 112, 7,762 | 4% |
| Nice 5 | 1,075 to 3,103 | 4,187 to 4,775 | 25% |
| Nice 5, `SCHED_BATCH`, 30 ms slice | 2,792 to 3,466 | 5,123 to 5,762 | 25% |
| Nice 9, the same | 43 to 210 | 3,896 to 4,470 | 13% |
| Nice 0, yielding every 300 µs | 258 to 265 | 302 to 315 | 11% |

No fixed priority gives both. Yielding comes closest, but sorts and builds have steps of several milliseconds. So the threads
stay at nice 15, and work moves to others when `schedstat` shows ten times more waiting than running.

A whole cluster and a closed-loop generator on two cores took over an unflushed sorted set of 1M members. The load ended
7 s after the kill in the first two rows, and 8 s in the others:

| | First rank answer, s |
|---|---|
| Window only | 8.4, 7.8, 10.3 |
| Compute tasks move when starved | 5.3, 7.4, 5.0 |
| New storage requests too (3eaf0b8) | 10.0, 4.5, 9.9 |
| Running scans are restarted | 8.9, 10.4, 8.3 |
| **They run one at a time, and large keys are recognized from a sample** (677a545, 08fea83) | 7.8, 4.6, 4.5 |

We guessed twice that another starved thread was left. The profile instead had 57% in fetch workers: a bounded fetch
sorted all unflushed members before it answered `LargeKey`, and it was hedged and repeated. It now sorts one member in 64.
The two changes of the last row were not separated. Preloads move too, since a drain took over 60 s on an overloaded machine;
that case was not measured again.

## On the reference cluster

Both tails that were measured again loaded more slowly than at f635c2a, as medians of five rounds: distinct keys in 4.9 s
instead of 4.2, and the sorted set in 3.0 s instead of 1.65. Steal was 7 to 8%, and the second build had no LTO. The
distinct-key round without steal took 4.1 s. A regression for the sorted set is not excluded.
