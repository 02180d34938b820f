# Reads that are confirmed within the owner's zone

## Problem

A quorum read takes a round trip between zones, 1.8 ms at the median, and the target is under 1 ms. A lease read trusts one machine's
clock, which hypervisors stop. An [earlier prototype](frozen-clocks.md) asked only the local replica, and served stale reads after a pause of the zone.

## The rule

The local replica's grant carries its `--host` and its monotonic clock. It confirms a read if the hosts differ, and if the same time, less than
a lease, has passed on both clocks since a *baseline*: a grant that arrived before the owner sent the renewal that a quorum last granted.
Both round trips count against the tolerance of 2 ms.

| Part of the rule | Without it |
|---|---|
| Different hosts | One pause stops both clocks |
| The clocks agree | Two pauses of any length hide the takeover, if less than a lease passes on each clock |
| The round trips are short | A replica that resumes later than its owner answers late by exactly the difference, which hides it |
| The baseline precedes the renewal | A pause between the sends of one renewal precedes the baseline, and goes unseen |

The model has a counterexample for each row, and so has the simulator.

The rule keeps the lease's other assumption: a grantor or a claimant whose monotonic clock jumps ahead, or runs over 5% fast, ends its wait early.
The local replica must also grant the lease, so that goes unseen only if the claimant's fence does not reach it.

An independent check on real processes (model-run) paused the owner and its local replica, cut them off, and let a successor write. In 194 rounds
with one clock stopped, none, or both for durations 2.5 to 100 ms apart, none of nine kinds of read was stale. With equal durations, 18 of 18 were.

## What each change gains

150,000 operations per second of `game` on the reference cluster, with 1 ms between zones, pinned threads, 100,000 players and 6 s runs, on a
32-core machine that ran nothing else. Each row switches one thing. Figures are medians of three or four alternating runs, in ms and µs.

| Zone mode | Read p50 | Read p99 | CPU per operation | Context switches per operation |
|---|---|---|---|---|
| A round every 200 µs, on its own connection | 0.45 | 1.82 | 76.9 | 0.81 |
| On the periodic connection and its thread | 0.52 | 2.10 | 87.4 | 1.04 |
| A round every 100 µs | 0.42 | 1.41 | 80.4 | 0.91 |
| A round every 300 µs | 0.50 | 1.55 | 71.5 | 0.78 |
| **Kept:** the timer may be 150 µs late; it fires 2,600 times a second instead of 4,400 | 0.45 | 1.62 | 73.5 | 0.83 |
| Lease mode, for comparison | 0.09 | 0.28 | 55.6 | 0.65 |

| Quorum mode | Read p50 | Read p99 | CPU per operation | Context switches per operation |
|---|---|---|---|---|
| A round every 200 µs, to two replicas | 1.62 | 2.58 | 82.4 | 0.84 |
| To all three | 1.85 | 2.71 | 84.9 | 0.85 |
| A grant wakes every waiter | 1.62 | 2.47 | 83.8 | 0.84 |
| On the periodic connection and its thread | 1.80 | 3.14 | 91.5 | 1.08 |
| A round every 300 µs | 1.61 | 2.50 | 75.9 | 0.83 |

The p99 of these two tables varies by 0.4 ms between runs. A later series, with the late timer and under 1% steal, looked at the tail:

| Zone mode | Read p99 (range) | Renewals to other zones, per second and node |
|---|---|---|
| Before | 1.61 (to 1.62) | 80 to 118 |
| **Kept:** a time slice of 100 µs for the storage node's lease thread | 1.07 (to 1.35) | 15 to 46 |
| Grants never wait for the replica's lock, which is unsafe | 1.54 | 82 to 95 |

Not measured by themselves: computing the median of the wall clocks only for periodic grants, and requesting a confirmation when a command
executes instead of when its reply is next.

## Where a read's 0.43 ms goes

It waits 0.11 ms for its round, and 0.18 ms for the grant. That round trip passes the benchmark's proxy, and takes 0.13 ms without it. Client and
reply take the remaining 0.14 ms, against 0.09 ms in lease mode. A send costs 12 to 26 µs on this machine, and a grant 35 µs of the storage node's time.
In quorum mode the round trip through the proxy is 1.31 ms, which alone exceeds the target of 1.3 ms.

## Wrong guesses

- The scan of all slots under the replica's lock, every 100 ms, looked like the cause of late grants. It was the run queue.
- Setting the timer again in every round made it fire only 100 times a second, but cost more CPU time than letting it fire (70.4 against 67.1 µs, with 9% steal).
- The first model had 6 ticks and absolute times, and passed 31 GB without ending. Three ticks show every counterexample, with 2.4 million states.
- The first two simulator scripts for the baseline passed without it, because the remote replicas' fences arrived on the append connections
  together with their grants. The script now freezes the owner after a reconnection, before those connections are open.
