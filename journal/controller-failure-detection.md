# Failure detection and leader changes

All times are single runs of development builds on a shared 32-core machine with a load average of 35 to 180.

## Leaving a failed leader

A zone loss has 3 s for the election, reconnection, detection and the lease wait. A client that times out and
then tries controllers in turn spends a timeout on each paused one, and drops a good session whenever the leader
is merely slow. Instead, after 700 ms of silence a client connects to all controllers and keeps its old session.
Followers hold the connection and answer when elected. (These connections were later made permanent; see
[controller-scale.md](controller-scale.md).)

From the fault in the leader's zone until `tercet status` shows every slot served elsewhere, in two runs:
1.17 s and 0.99 s after SIGKILL, 2.06 s and 2.04 s after SIGSTOP.

## Evidence for a takeover

The 1.5 s of silence is split: a storage node stops vouching after 0.5 s, and the controller waits 1 s more. A
suspected node thus gets no slots of another failed node during that second. Closed lease connections alone do
not show that a process ended, because a node closes those that it no longer needs. The immediate takeover also
requires that the node has no session with the leader.

## Wrong guesses

- **"No other claimant would do better while replicas cannot vote."** Claims did not time out in that state, nor
  when there was no other node, and the timeout doubled up to 32 s. The simulator found a slot stuck forever: a
  claimant adopted a tail that only one replica held, and that replica lost its disk. Only a new epoch helps.
  Claims now time out whenever two replicas report, on the same node if necessary, after at most 4 s.
- **"A leader with a Raft quorum can act."** A random fault schedule cut the leader off from all but one zone's
  storage. It had too few witnesses, and 4,096 slots were out for the whole 20 s. Forwarding reports through
  followers would also need forwarded topology and a second session per node. Instead a leader that lacks
  reports for 2 s passes leadership to the next address; its timeout quadruples each time, because every leader
  is in that state when the nodes are really down. The gap fell to between 3.1 and 3.8 s in three scenarios.
- **"A moderately slow leader should evacuate its zone first."** It kept leadership for 5 s, since a new leader
  restarts the detection. But a handoff pauses for two Raft commits and commands are held for 150 ms, so by
  calculation a leader 40 ms away causes TRYAGAIN. It now transfers after three samples. With 40 ms added to the
  leader's zone, leadership moved at 0.78 s and the evacuation started at 2.11 s. That run still had 27 TRYAGAIN
  replies in 120,467 operations; the old owner's own round trips are also in the pause.

## A leader that does not reach some nodes

Stepping down, described above, cannot tell a partition from nodes that are down. With 3,105 processes one slow
replica set caused 11 transfers. Requiring 5% of the slots ended that, but left smaller partitions outside P5.

| Option | Verdict |
|---|---|
| Step down only if a follower hears the missing nodes | Not built: if each controller misses other nodes, no leader suffices |
| Forward only reports | Not built: a claimant also needs its assignment |
| A follower forwards the whole session | Chosen |

It had been rejected as needing a second session for each node, but nodes now keep idle connections to the followers
anyway. The relay is 90 lines and replaced the isolation timers. A leader has a quorum, so it reaches one of any two
controllers that a node reaches.

A slow leader makes every node ask for a relay. So a follower opens 32 at a time, and a node that hears the leader
withdraws its request. If only the reports are lost, the node notices nothing; the leader therefore stops sending
after 1.5 s without one.

`leader-without-storage` and `leader-without-compute` now have gaps of 2.3 s, down from over 3.1 s, and the one-way
`leader-without-reports` 4.1 s.

## Degraded nodes

Commit latency cannot show that an evacuated node has recovered, since it has no writes, and it rises with load,
so that evacuating a busy node would overload the next. The signal is the lease round trip to the second nearest
zone, relative to the fastest zone's median.
