# One leader for 5,000 nodes

## Problem

The planner alone is cheap: with 5,000 mock nodes on a virtual clock it took 0.2 to 0.8 s per 5 s in a
development build. The guess was that sessions would add about 0.2 cores, so one thread would do. A test with
5,000 real connections (`measures_leader_with_5000_nodes`) showed otherwise.

## What broke

With everything on one thread, and a load average of 167 on 32 cores, the cluster was not healthy after 60 s and
had reached Raft term 14. Broadcasts delayed Raft heartbeats. The leader lost its quorum and closed its sessions.
The next leader recorded the nodes that had not reconnected yet as down, then as up, in small batches, and each
batch was another broadcast.

## Changes

They were made together, so the gain of each is not known.

- Raft has its own thread, and sessions use up to four others.
- Controllers keep spare connections to each other, so a vote does not wait in the accept queue behind every node.
- A delta is encoded once, not once per session.
- Commits were spaced by a guessed 20 µs per session. The leader now waits for the broadcast itself, then as long
  again. Below 200 sessions it does not wait: the wait adds to the pause of every handoff.
- While late reports are still arriving, silence must last 5 s before a node is recorded as down. Takeovers are
  not delayed, since they need positive reports from two replicas.

| Phase | Load average 180 | Load average 35 |
|---|---|---|
| All nodes connect | 4.79 s, 0.72 cores | 2.21 s, 0.96 cores |
| Steady state | 0.56 cores | 0.54 cores |
| The leader's zone pauses | 4.84 s, 0.48 cores | 2.51 s, 0.60 cores |
| The zone returns | 31.34 s, 0.47 cores | 2.26 s, 1.34 cores |

No slot of a healthy node moved in either run. The second run is of a slightly later commit.

## Traffic

The zone loss produced 208 KB of deltas for each of 3,333 nodes: 690 MB, which loopback hides.

| Option | Verdict |
|---|---|
| A tree of relays | Not built: a zone loss removes a third of the relays just when they are needed |
| Broadcast from followers | Not built: after a zone loss that gains a factor of two |
| Storage nodes get only their ranges | Not built: they are a third of the nodes |
| Deltas of changed fields, as small relative numbers, with zstd | Chosen: 11 KB for the same zone loss |

Packets cost more than bytes on the test VMs, so in a cluster of 200 or more sessions only the nodes that must act on
a version get it at once. The others get all versions of 200 to 400 ms in one write. With 3,105 real processes, an
idle leader exchanged 18,000 packets/s and used 0.38 cores.

An election used to start with a TLS handshake from every node to both followers. Clients now keep those
connections open, and the winner answers on them. Silence is then no longer how a client finds a new leader, so
large clusters get one heartbeat a second in place of 2.5.

Together these took the mock test from 1.34 cores and 2.26 s for the zone's return to 0.97 cores and 0.97 s, but
the first is a development build and the second a release build. With two session threads and 100 ms between
versions, the return now takes 2.2 to 2.5 s at 0.96 to 1.07 cores, so that change gained nothing here. [scale-rehearsals.md](scale-rehearsals.md) has
the runs on separate machines.

## Waking sessions

Every version woke every session, most only to start a timer. Now it wakes the sessions of affected nodes, and the
others get their deltas in answer to a report, in the packet that acknowledges it. With 5,000 mock nodes on six cores:

| Variant | Runs | Idle, cores | The zone's return |
|---|---|---|---|
| Before (measured earlier) | 3 | 0.35 to 0.50 | 2.2 to 2.5 s, 0.96 to 1.07 cores |
| Only affected sessions wake | 6 | 0.39 to 0.55 | 2.2 to 2.4 s, 0.86 to 0.99 cores |
| Also one session thread in place of two, and a thread for handshakes | 2 | 0.39 | 2.7 to 3.0 s, 0.69 to 0.81 cores |
| Also sleeping 1 ms before parking, to batch reports; dropped | 1 | 0.42 | 3.3 s, 0.79 cores |

The profile is flat: four fifths are sessions, mostly in the kernel's socket and wake-up code. One thread lowers the
peak, not the total. Loopback hides the saved packets. With 3,000 real processes, the phase after a slow zone fell
from 0.71 cores to 0.29, but it also had 41 versions in place of 481.

Two of the three runs with one thread never reported a healthy cluster afterwards. The presumed cause is that mock nodes without slots
renewed no lease. They now do; the test has not been repeated since.

## Takeover without new connections

Bootstrap alternates the owners' zones, so every replica set has owners in all three. A failed node's slots go to
nodes that already renew leases with its replicas. At first this applied from 100 compute nodes, which excluded the
customer's 60. Candidates for one rule:

| Add an unconnected recipient while | Result |
|---|---|
| The recipients exceed 1.5 times the mean load | By calculation, two of five survivors take all of a crashed node in a cluster of six |
| The same, or each recipient gets 128 slots | 4.27 ranges per node after 100 replacements (limit 4): five recipients end near the tolerance, so the next failure starts balancing |
| They exceed the mean by 32 slots, or by the balancing tolerance | Chosen: 1.70 ranges, against 1.67 with the wide scatter |

A crash still spreads over five nodes of six, and a zone loss with even weights opens no connection at 6, 18, 60 or 300.

Balancing now waits 2.5 s after a membership change at every size. That would have delayed `is_stable` after every
start and failure, so the wait ends after 0.5 s if nothing needs to move.

## Healing a partition of all zones

Storage nodes can reach the new leader before an owner has reconnected to them, which would look like its failure.
This was found by reading. The first fix made a storage node abstain for 2 s after it had been without a leader. That
took `stall-disk-with-partitioned-leader` from 7.6 to 9.7 s. The wait now applies only if two replicas say so: 7.3 s.

## Suspicion after an election

On 100 machines a zone's slots were reassigned 2.4 s after the cut: 1.3 s for the election, and then a full second
of suspicion. A new leader now credits 0.6 s if the owner's whole zone is silent. The next run took 1.75 s.

## Slot histories

Each compute node stored its SCAN history as a metadata entry. A change of metadata wakes every session, goes to every node and
outlived its node. By calculation, a zone loss among 2,000 nodes and its return write 2,700 entries of about 45 bytes: 120 KB for
each node, against 8 KB for the moves themselves. It was removed before any run with thousands of processes, so its harm was not measured.

| Option | Verdict |
|---|---|
| Not urgent, and removed with the node | Not built: the bytes remain, and 360 MB take the leader over 2 s |
| A restarted node assumes its predecessors' slots, and stores only others | Not built: more duplicates after each restart, and a scale-out still writes all |
| In the reports, as soft state | Not built: lost with the leader |
| **Replicated state outside the topology, read by address before registering** | No version and no broadcast. It needs controller format 3 |

Converting a snapshot leaves the old entries alone. Each controller's snapshot is at another log index, so removing them would make the
replays diverge.

## Handshakes

Server CPU time per internal connection on loopback, three alternating runs of 1,000 on a busy machine:

| | µs |
|---|---|
| Without TLS | 77 to 95 |
| P-384 keys, the certificate library's default | 1,030 to 1,095 |
| **P-256 keys** | 597 to 670 |
| A resumed session | 380 to 442 |

Resumption was the plan. It was not built: the library's tickets last 12 or 24 hours, and the connections that a partition breaks are
usually older, so it would have helped only in tests. Existing credentials keep their keys.

With 3,015 real processes, the leader's worst second of a heal was 0.60 cores in one run and 1.33 in the other. In the second it lost its
quorum for a moment, which closes the sessions that had just connected. Sessions and handshakes have a thread each, and only pacing the handshakes would
hold one core. That would delay the heal.

## Starved proposals

The leader's loop preferred a planner round to the queue of proposals. With 3,000 sessions some report always requests a round during
the pause after a version, and in a failure each round has a command. So `Serving` waited for seconds, and finished claims timed out, which made more
commands. Mock nodes had not shown it, because their reports never change by themselves. Each batch now takes the queued proposals first.
A unit test requires a queued proposal to share the entry of a requested round;
[scale-rehearsals.md](scale-rehearsals.md#short-leases-and-groups-at-3000-processes) has the runs.

## Placement and the leader's load, with mock nodes

Placement, with mock nodes on a virtual clock, 60 compute and 30 storage nodes
(`cargo test -p tercet-cluster --test controller balancing -- --nocapture`):

| After | Ranges per node in `CLUSTER SLOTS` | Most storage peers of a node |
|---|---|---|
| 100 failures and restarts | 1.00 | 5 |
| 100 failures and replacements at new addresses | 1.00 | 5 |
| Doubling to 120 nodes | 1.00 | 3 |
| Growing from 3 to 60 nodes, one at a time | 2.80 | 24 |

The same with 150 storage nodes, and preloads that share the disks (`launch` in place of `balancing`):

| Compute nodes | Moves per slot | Ranges per node | Mean (most) storage peers of a node |
|---|---|---|---|
| 60 to 600 at once | 0.89 | 1.00 | 4 (9) |
| Back to the first 60 | 0.89 | 1.00 | 10 (12) |
| 60 to 600 in nine overlapping steps | 1.49 | 2.49 | 11 (33) |
| Back to a random 60 | 0.90 | 5.03 | 23 (36) |

Three real controllers with 5,000 mock nodes, each on its own loopback connection without TLS
(`ulimit -n 20000; cargo test -p tercet --test controller 5000 -- --ignored --nocapture`). This is one
run of a development build on a busy 32-core AMD EPYC. Mock nodes claim slots instantly.

| Phase | Duration | Leader CPU |
|---|---|---|
| Steady state | | 0.31 cores |
| The leader's zone pauses, until every slot is claimed elsewhere | 1.3 s | 0.59 cores |
| The zone returns, until it has its slots back | 3.7 s | 0.54 cores |

Each node receives every change, which is 8 KB for such a zone loss.
