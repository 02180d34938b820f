# Where a replica read's time goes

**Problem.** A read at a replica took 2.9 to 5.7 ms at the median, against 1.5 ms at an owner in another zone. The target is the same time.

## The trace

A temporary build timed each step of every read. It ran `game` on three compute nodes at 25,000 operations per second each, with 200,000 players, pinned threads and 1 ms between zones,
on a 32-core machine that ran nothing else. Each column changes one thing from the one before it. Cells are the medians of two alternating runs of 3 s, in ms.

| Step | Limit | Before | Six proxy threads, not two | The follower confirms | Pulls ahead, and probes answered on another thread |
|---|---|---|---|---|---|
| In the client's socket | 0 | 0.07, 0.05 | 0.06, 0.06 | 0.05, 0.05 | 0.06, 0.05 |
| Waiting for the next probe | 0.125 | 0.15, 0.15 | 0.15, 0.15 | 0.14, 0.15 | 0.15, 0.14 |
| The probe's round trip | 1 | 2.08, 1.75 | 1.51, 1.47 | 1.20, 1.21 | 1.22, 1.20 |
| Of that, the owner's confirmation | 0 | 0.47, 0.32 | 0.24, 0.22 | 0 | 0 |
| Catching up with the log | 0 | 0.01 | 0.01 | 0.01 | 0.01 |
| The same for a read that needs a pull | | 0.59, 0.39 | 0.26, 0.26 | 0.24, 0.25 | 0.28, 0.26 |
| Share of such reads | | 11% | 12% | 13% | 4%, 3% |
| Waking the event loop | 0 | 0.07, 0.06 | 0.06, 0.06 | 0.05, 0.05 | 0.07, 0.05 |
| **At the client, p50** | 1.21 | 2.61, 2.27 | 1.98, 2.03 | **1.61, 1.61** | 1.74, 1.57 |
| At the client, p99 | | 5.2, 4.2 | 4.7, 5.0 | 2.7, 3.5 | 4.7, 3.1 |
| Steal, % | | 2.4, 0.4 | 1.2, 4.1 | 0.2, 0.6 | 5.3, 0.1 |

The limit adds 0.09 ms for the client's own exchange, which is a whole read in lease mode. A remote owner took 1.42 ms in both runs, with a p99 of 2.1 and 2.4.
About 4% of the reads missed their key, and took 0.4 ms longer. Under 0.5% needed a second index.

**The benchmark caused a third to a half of the excess.** Its proxy carries every message between nodes, replicas double those, and its threads queued them. It now has twice the threads with replicas.
A client's request to a remote owner passes no proxy, so the comparison still favours the owner, by an estimated 0.05 to 0.1 ms.

## The follower confirms the index

The owner's confirmation followed the probe, so the two round trips added up. Only the follower can start one earlier.

| Option | Result |
|---|---|
| The follower asks two replicas for the epoch | Not built. It doubles the packets between zones |
| The owner compares its clock with a time in the probe | Wrong by reasoning: if both stop and the owner resumes later, the probe waits in its socket, which hides the difference |
| The follower compares its clock with the owner's | Not built. The tolerance of 2 ms must cover the round trip, and one pause of all compute nodes would go unseen |
| **Kept:** the follower counts the owner's lease from an earlier probe, and compares its clock with its local replica's | The rule and the assumption are those of a read at an owner. The check shares the renewals of the node's own reads, and was complete when the answer arrived for over half of the probes (p99: 0.04 to 0.28 ms later) |

The owner still confirmed 1 to 3% of the probes. The model has 556,487 states, and a counterexample for each of four removed guards. The simulator detects the removal of the check.

## Pulls ahead of the index

A pull now returns uncommitted records too. While a slot's pulls keep supplying records, it is pulled every 0.5 ms during its probes, and an index takes the records of its own epoch.

| One leaderboard at 30,000 operations per second, three alternating runs on ten cores | Without | With |
|---|---|---|
| Reads that wait for a pull | 12% | 0.2% |
| Catching up, p90, ms | 0.30, 0.30, 0.28 | 0.03, 0.03, 0.03 |
| Replica read p50, ms | 1.91, 1.93, 1.83 | 1.89, 1.87, 1.87 |
| Replica read p99, ms | 4.9, 10, 3.9 | 4.0, 5.1, 3.6 |
| Thousand operations per CPU second | 10.7, 10.4, 10.3 | 9.6, 9.5, 9.5 |

So it shortens the tail and not the median, for at most 2,000 more pulls per second for each pair of follower and local storage node. It was kept for slots with more writes: at 20,000 a second, nearly every index
is new, and 4% of the reads waited. The replica and the follower both reject records of another epoch, so only a unit test detects the removal of one check.

## What did not help

| Change | Replica read p50, ms |
|---|---|
| The owner answers probes on the `read-index` thread | 2.9 and 3.4, against 3.0 and 3.3, on ten cores |
| That thread gets a time slice of 0.1 ms | 1.67 and 1.59, against 1.74 and 1.57 |
| A probe every 0.5 ms | 1.81 and 1.77. It saves 12 bytes and 6 µs for each operation |
| Event loop 0 sends the probes and applies the records | 4.2 against 3.5, in one run on ten cores |

## Cold followers

The earlier collapse is gone. With 1,000 connections, no warm-up and no hot keys, the reference cluster served all 150,000 operations per second in both runs of 4 s.
The replica's p50 was 2.8 and 2.2 ms, and its p99 160 and 89 ms. The change that lets a fetch overlap its probe came earlier, and its own share of this was not measured.

## What stands in the way

- **The median stays 0.2 ms above a remote owner's.** Of that, 0.14 is the wait for the next probe, and halving it would double the probes. The round trip takes 0.2 ms above its limit, for two wake-ups and two passes through the proxy.
  Only leases for followers would remove the round trip, and writes would wait for them.
- **The reference cluster has 2.3 ms, and a p99 of 14.** That run has twice the nodes and load on the same 32 cores, of which pinning leaves 8 for storage and for the threads that probe and follow. It also has the
  [polling event loop](busy-polling.md), which the traced build lacked. It was not traced. On ten shared cores, builds with polling had a replica p50 of 4.1 to 7.1 ms, against 2.7 to 3.4 without. So a lack of cores is the likely cause.
  The loop has since learned to yield its core, and the reference cluster was not run again. On the ten cores, three alternating runs then gave 2.1, 2.1 and 4.8 ms, the last probably beside another load, against 2.5 to 2.6 before this entry's changes.
- **CPU time stays 40% higher.** The `read-index` thread has 15% of the servers' profile, mostly for wake-ups, and storage's thread for pulls and fetches 10%. A read also takes two turns of its connection. Confirming at the follower saved no CPU time.
- **Memory** grows by the third copy of the hot keys, of the large keys, and of the keys that were missed in the last seconds. Only the first grows with the data. By calculation, that is 12 to 15% at 2 TB.
  A small `game` with large leaderboards gets more: 21% of the compute nodes' memory, and 14% of all processes'.
- **Bytes** for `population` missed their target only at a low rate, where few reads share a probe.
