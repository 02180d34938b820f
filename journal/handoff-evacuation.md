# Evacuating a slow zone

**Problem.** With one zone 40 ms away, write p99 must be under 4 ms within 3 s. Detection alone took 2 to 3 s,
and the evacuation then caused `TRYAGAIN` and timeouts.

## Detection

A node sent its last round trip every 500 ms, and the leader required three slow reports. A leader in the slow
zone stepped down after 0.8 s, and its successor started again.

The node now keeps eight samples, 100 ms apart, and reports their minimum at once when it changes. The leader adds
250 ms. A slowdown must still last 1.1 s, but in eleven consecutive samples instead of three, so noise is less
likely to pass. Detection took 1.19 to 1.27 s in five runs. An earlier build took 1.53 s when leadership moved late.

A first version also used the minimum for the other zones, which set the threshold. An existing test failed: when
all zones became slow one after another, the later ones looked fast for 0.8 s. The threshold uses their latest sample.

## What to load first

The design preloaded only large keys and served the rest on demand (last in 32ca9ab). That sends a third of the
traffic to slots with no resident key, and each fetch holds a connection that the target's own slots need.

18 cores, six compute nodes of one event loop, 60,000 ops/s, 1M players, 1 ms between zones, alternating runs:

| | On demand (about 32ca9ab) | Scan for up to 1 s first (668b599) |
|---|---|---|
| Timeouts | 2,404, 2,364, 14,429 | 0, 0, 0 |
| Other slots' read p99, worst second | 252, 254, 256 ms | 12, 5.4, 3.1 ms |
| Other slots' write p99, worst second | 253, 255, 256 ms | 22, 35, 12 ms |

The second version also has the parallel large keys below, and a faster bulk build. The limit then became 1.5 s: on the
reference cluster with pinned threads, the scans did not finish in 1 s, and the 499 timeouts of that run came
just after the rest was handed off. The effect of that increase was not measured by itself.

## Large keys

A board of 5M members loaded in one stream, and held back the 255 other slots of its batch. Storage now lists the
large keys first, and their slots form a batch of their own.

| One run each | Board moved, after the onset |
|---|---|
| One stream | not within 5 s |
| Eight member ranges | 2.6 s |

The ranges are read at different LSNs, because the old owner still writes. Asking storage for one exact LSN would
fail after each flush. Instead the log is replayed from the least LSN: member updates are idempotent, and a list,
whose updates are not, is one range with one LSN.

The last `ReadLog` of a handoff took 40 ms for a few slots, when its third try went to the slow zone. A replica that
is merely behind is now asked again.

## On the reference cluster

Idle 32-core machine, 300,000 ops/s, 6,000 connections, two boards in the slow zone, 5efcbd9, one run each:

| | Boards loaded | Whole-cluster write p99 in seconds 1 to 5 | Timeouts |
|---|---|---|---|
| 40 ms, `--pin-threads` | 3.3 and 3.8 s | 44, 44, 140, 45, 3.6 ms | 499 |
| 40 ms and 1% loss, not pinned | 2.5 and 2.6 s | 81, 200, 220, 9.1, 5.2 ms | 1,584 |

Neither had `TRYAGAIN`. At 60,000 ops/s, write p99 was 1.6 ms from the fourth second, with and without loss, and
stayed under 2.9 ms during the return.

## Limits

- **Spare cores.** Pinning leaves 7 cores for storage and all bulk work. A board's build took 1.0 s there, and 0.3 s
  with all cores.
- **Connection pools.** A node in the slow zone has 10,000 writes/s for 42 ms each, or 420 in flight. With 167
  connections per node, requests time out inside the generator after 0.4 s, before any safe detection.
- **Loss.** A retransmission timeout of 200 ms on the slow link nearly equals the client's timeout of 250 ms.
- **Other slots.** Their write p99 rose from 2.6 to 3.2 ms at the onset, and to 15 ms while the targets loaded.
  The benchmark's proxy carries the scans too.

## The overload at 60 nodes

[scale-rehearsals.md](scale-rehearsals.md) suspected a loop: load lengthens round trips, so targets are evacuated in
turn. `tests/controller/overload.rs` in `tercet-cluster` models it. Each link is a queue, a slot that has moved costs
twice the packets until it is loaded, and loading gets the capacity that is left.

| 60 nodes, 1.5M ops/s, in the model | 8301129 | 115d6d4 |
|---|---|---|
| A zone is slow for 32 s: nodes evacuated | 42 | 20 |
| Overloaded nodes when the delay ends, and 60 s later | 27, 23 | 0, 0 |
| One slot has 60,000 ops/s, no fault: nodes evacuated in 30 s | 14 | 0 |

The rules are in docs/controller.md. They were added together; each has a test, but no figure of its own.

| Question | Signal | Rejected |
|---|---|---|
| A slow path, or the node's own queue? | The quorum round trip less that to the nearest zone; else its request rate against its peers' | Jitter: a standing queue is steady too |
| Would the slowness follow the slots? | Their previous owner is fast without them, or other users of the replicas are slow | |
| Are the targets overloaded? | Their round trips, and event loops that never empty their queue | Utilization, which batching raises to 100% long before saturation; a configured capacity, which depends on the link |

With 2,988 processes, exactly the slow zone's 631 nodes were degraded. On six separate machines with 13 GB (ad1e7ed),
0.06% of the requests timed out, against 13% in an earlier run, and the evacuation took 31 s.

## Moving slots as they load

Writes of 40 ms cost less than serving a third of the traffic on demand, so the limit of 1.5 s is gone. Slots move as
they load, with a floor of an eighth every 5 s. Preloading starts 0.3 to 0.4 s after the onset instead of 1.2 s, and
the targets hold what they have loaded until the owner is marked as degraded. A false suspicion costs the owner a new epoch,
at most once a minute.

Three nodes of one event loop, 45,000 ops/s, 600,000 players, 12 cores of a busy machine, tmpfs. Healthy write p99
was 4 to 25 ms there, so the target of 1.25 times could not be resolved.

| | Runs | Other slots' write p99, worst second | Last slot moved |
|---|---|---|---|
| 8301129 | 1 | 58 ms | within 3 s |
| Early preload, all batches at once | 1 | 35 ms | 2.0 s |
| Early preload, 64 slots every 26 ms | 5 | 11 to 15 ms | 2.5 to 2.8 s |

A handoff from the slow zone holds requests for about 85 ms, and they then reach the target together. Small handoffs
exposed another cost: each made the replicas visit all of the holder's leases, under the lock that appends need, for
about 8% of the time. A renewal now visits only added ranges. That gain was not measured by itself.

Three of the five runs each had patches of a few lines, which were not committed and showed no gain: one scan
connection per turn of the proxy; also separate cores for loading threads; also the load window's higher minimum rate.
The run with all batches at once had the first and the last patch.
The proxy was as often late before the scans as during them. Hottest slots first was not built: p99 falls only once 97% of
the zone's writes have moved. Slots with large keys do skip the queue.

With real processes, six nodes and 30,000 ops/s, a single slow node was degraded after 1.3 s. A zone that then
flapped six times, every 3 s, was evacuated once and got its slots back once. No operation failed.

### What went wrong

- **Cancelling gave `TRYAGAIN`.** The slow owner's new epoch took over 150 ms, and did not count as a planned change.
- **One batch blocked the others for up to 280 s**, presumably in `ReadLog` passes over a busy replica's WAL. They now
  get 1 s, and a node's next step does not wait for the last sixteenth of the previous one.
- **Batches of 1 s** left hundreds of ranges of five slots when storage was slow. A batch now needs 64 slots, or 10 s.

### Capacity of the reference cluster

Half of it: three nodes of two event loops on 16 cores of a busy machine, tmpfs, one run each.

| Rate | Other slots' write p99 per second, during and after the move | The 5M-member board moved |
|---|---|---|
| 150,000/s (peak load) | 13 to 84 ms | 4.5 s |
| 100,000/s (peak load on the remaining nodes) | 11, 8.8, 6.0, 3.9, 1.9, 1.9 ms; 9 to 11 before | 3.9 s |

Neither had a failure. In a profile at 150,000/s, the targets' event loops were 76 to 86% busy before any slot moved,
and 92 to 98% with part of them. Three loops on 20 cores were no better (166 ms), probably because the generator
was saturated too. Loading costs about 10 CPU-seconds per node with a board, on under three spare cores. Over half
of the loader threads' time is the first touch of new pages.

## Scale-out

A joining node's preload is limited to 5 s for each of its four steps. Three nodes were doubled at 30,000 ops/s, with
`--max-load-rate 2MB` in place of a large data set:

| | Complete | Timeouts |
|---|---|---|
| 8301129, two runs | 54% after 33 s; 75% after 39 s | 3; 241 |
| 568bf94, four runs | 25.7 to 25.9 s | 15, 18; 269, 9,013 |

Runs after a semicolon had one generator thread, which was saturated. In the others, the generator opened its pools node
by node, so the third new node waited 330 ms for a connection. It now opens each node's first connection at once; the
run was not repeated. Large keys remain unbounded: at 1 MB/s, all other slots had moved after 23 s, and the last
board after 34 s.

## Evacuating a survivor of a zone loss

With disks capped at 3,000 IOPS on separate machines, a survivor that was losing four cores to steal was evacuated 0.6 s after a zone
was lost. Its 2,730 resident slots became cold on saturated disks, and 94,585 requests for them failed. The rule that a busy node must
stay slow for 10 s did not apply, presumably because its report predated the takeover. The first fix applied that delay while any compute node
was down. It delayed unrelated nodes of a large cluster, and only postponed the harm: those disks were still overloaded after 10 s. Waiting until nothing loads was rejected, because on such disks that takes minutes.

There are now two rules. The delay applies to a node that is assigned an absent node's slots. And a node whose fetches are refused reports itself as
saturated, so the existing rule about overloaded targets blocks an evacuation, and reverts one that storage cannot serve.

Estimating each node's request rate from its assigned slots would not have helped: all four survivors had the same rate, so three of them showed that it was possible without a slowdown.
Applying the delay to any node with another's slots failed a test, in which three slow nodes are evacuated in turn and one first receives slots from another.
