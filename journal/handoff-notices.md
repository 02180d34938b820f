# The pause of a planned handoff

**Problem.** A drain at peak load paused slots for 0.18 s (median of the worst slot) and up to 0.62 s, against a
target of 50 ms. Other slots had a read p99 of 34 to 102 ms.

## What the logs showed

| Step of one batch, on a busy machine | Time |
|---|---|
| The old owner's `Released`: a Raft commit and its delivery | 2 to 5 ms |
| Fence and `EpochStart` | 4 to 25 ms |
| The last `ReadLog`, needed by 1 to 50 of 256 slots | 2 to 28 ms |
| `Serving`: a second Raft commit, before the old owner redirects | not logged; the same path as the first |
| **Now and then, a whole lease** | **449 to 487 ms** |

We expected ticks and report intervals. There were none on this path. The long pauses were a race: the release
travels on the lease connections, while `Released` travels through the controller. If the target's fence reached
one replica first, its promise carried the full barrier, and a claimant waits for the longest. A replica that
had just restarted had the same effect, whatever was released.

## Options

| Option | Verdict |
|---|---|
| The old owner waits for the replicas to acknowledge its release | Not built. It needs all three (against I11), adds 40 ms in a slow zone, and does not help after a restart. |
| Replicas hold a fence until the release arrives | Not built. It needs a timeout and a wake-up between the lease and append threads. |
| The old owner redirects once it has released, and the target parks | Not built. Parked commands would then delay the target's own slots, for 65 ms in an evacuation by calculation. |
| **Replicas relay notices between the two owners** | Chosen. The connections exist, three copies tolerate loss, and the notice follows the last commit LSNs. |

A release is a fact about the *holder*, so one copy of it suffices. If the adopted log ends in the released epoch,
no later owner has served, and that epoch's owner had waited for all earlier leases. The claim then ignores every
barrier. Without the comparison of epochs, the lease model has a counterexample of 15 steps.

## Results

16 cores, six compute nodes of one event loop, 60,000 ops/s, data on tmpfs, alternating runs:

| | e7b9fd2 | With notices (668b599) |
|---|---|---|
| Longest pause | 504, 516, 460 ms | 36, 12, 12 ms |
| Timeouts | 145, 373, 84 | 0 |
| Other slots' read p99 | 0.93, 1.42, 0.41 ms | 0.56, 1.41, 1.35 ms |

Reference cluster on an idle 32-core machine at 300,000 ops/s (5efcbd9), three drains each:

| | Longest pause | Other slots' read p99, worst second |
|---|---|---|
| `--pin-threads` | 17, 16, 16 ms | 0.59, 0.33, 0.28 ms |
| Not pinned | 23, 19, **514** ms | 2.8, 2.7, 4.7 ms |
| Not pinned, one loader thread | 42, 26, 17 ms | 4.0, 6.0, 0.9 ms, of which 4 ms also before the drain |

So the other slots' tail came from threads that share a core with the busy-polling generator. We had planned to
preload one batch at a time; the last row shows no gain from that, and it was not built.

**The 514 ms.** Its log was not kept. It is the length of a lease, and one path still led there: the controller's
`Released` could overtake the notice, and the target did not trust it, because the controller also wrote it after
a timeout. A timeout now assigns a new epoch, and both sources cancel the barrier. In 20 drains and returns
afterwards (8 cores of an overloaded machine, 25,000 ops/s), the longest of 892 claims took 43 ms and no operation
failed. Clients saw pauses under 50 ms in 17 drains, and of 95 to 158 ms in the last three.

## Other changes

- **Slots returned too early.** In a rolling restart, 110 slots paused for up to 139 ms. They were back 32 ms after
  their node began to listen, within the generator's reconnection delay of 100 ms. Real clients have such delays
  too, so slots now return after 0.5 s. The next run had no pause over 50 ms at any restart of a compute node.
- **Queued batches stopped following the log.** A batch now takes its turn before its last passes, and the log is
  buffered every 100 ms during the scan, because flushed records cost a pass over the WAL. Not measured by itself.
- **Replicas visited every slot for each topology version**, and after each fence for every holder's renewal,
  under the lock that appends need. Both are now skipped. Not measured by itself.

A rolling restart of two zones on the reference cluster, not pinned, had no error, but one second with a p99 of
130 ms and a pause of 237 ms, on slots that did not move as well. Four nodes carried the load then. It was not traced.

## Pipeline order

Seven clients pushed numbers to a list through 70 moves of its slot. Five never deviated. redis-rs once repeated
an element, and fred once applied the last 19 of a pipeline before its first 31.

## A paused owner

The outage was 1.73 s (median of five) and 2.49 s at worst. The log showed no slack: the assignment comes 1.37 to
1.41 s after the pause. The extra second matches the takeover backoff, which doubles the suspicion timeout after
three takeovers of a slot in quick succession, and the benchmark's rounds were about that close. A handoff
now resets the backoff. Six rounds at 20,000 ops/s then gave 1.44 s (1.55 s) for a pause and 1.45 s (1.54 s) for
a partition. A shorter timeout was not tried: a false takeover gives writes an unknown outcome.

## Other nodes' maps lagged the redirect

After `MOVED`, fred ignores the named node, asks its seed node for the slot map, and fails after three attempts, about
40 ms in all. The two owners knew of the handoff one Raft commit before the seed did. With the controller leader in a zone
that is 40 ms slower, that was 85 ms, and `pipelines_keep_their_order_across_handoffs_and_evacuation` failed in 3 of 7 runs: each
time the leader was in the slow zone, and in its first 10 s, when it does not transfer leadership.

| Option | Outcome |
|---|---|
| Send `MOVED` only after the commit | Adds the commit to every pause, which notices were built to remove |
| Delay `CLUSTER SLOTS` while a handoff is in progress | Works at any size, but delays the commands behind it on shared connections. [Built too](clients-handoffs.md), for at most 100 ms |
| Name the target from its assignment | A client would reach it before it knows of the slot. Not built |
| Transfer leadership without the 10 s wait | Hides only this case. Not built |
| Replicas pass the `Serving` notice to every compute node that is connected to them | Built, and later removed |

In a large cluster, a node that shares no storage node with the slot still learns from the controller.

With the notice alone, 15 of 15 runs passed.

The wait was built at the same time, and alone passed 80 of 80 runs, five at once on a machine with a load average of 50 to 70. It
also works in a cluster of any size, so the broadcast was removed in "Relay a Serving notice only to its recipient". A leader whose
commits take over 100 ms would show the difference.
