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

## What remains

The zone loss produces 208 KB of deltas for each of 3,333 nodes. By calculation that is 690 MB, or 2.4 s on a link
of 290 MB/s. Loopback hides it. Compressing deltas, sending storage nodes only their own ranges, or broadcasting
from followers would each reduce it. TLS handshakes after an election are also not measured.
