# The lease's expiry as the failure detector

**Problem.** A silent machine cost 2.35 s and the leader's zone 1.7 s on the reference cluster, nearly all of it timers: 0.5 s
until a replica stopped listing the owner, 1 s of suspicion, and for a zone an election after 0.8 to 1 s. They were long
because a false takeover meant reloading the slots. It no longer does.

## Two quantities

The lease is 250 ms, renewed every 50 ms. It cannot adapt: a restarted replica assumes one outstanding lease, and the
model has a counterexample in 11 steps if a longer one was granted (`FixLeaseDuration`). What adapts is the silence timeout.

| Option | Verdict |
|---|---|
| A fixed 250 ms | A machine that stalls for 300 ms now and then loses its slots each time |
| Mean plus a multiple of the deviation, as in TCP or phi accrual | Not built. At 20 samples a second, one 200 ms stall is forgotten within a second, and the stalls are what matters |
| A peak that decays exponentially | Not built. With a half-life short enough to recover soon, a stall every 30 s still causes a takeover each time |
| **Three times the longest delay in a window of 15 to 30 s** | Delays up to 66 ms cost nothing. A 100 ms pause gives 350 ms, and the limit is the old 1.5 s |

The first outlier above 250 ms on a quiet link does cause a takeover. No detector with this target can avoid that.

Storage nodes measure the silence, not the leader. A new leader therefore needs no history, and the 0.6 s "election credit"
is gone. A replica that wakes late discounts its own stall, which replaced a 500 ms pause threshold that a 250 ms timeout
would have made useless. Only two explicit expiries start a takeover at once. One expiry and a missing report still wait
1 s, or the loss of a zone would make every hiccup of a surviving link a takeover.

## Packet loss

TCP repeats a lone lost packet after 200 ms, and 50 + 200 ms is the whole lease. A stream that keeps sending recovers with its
next packet, so renewals and heartbeats never wait for an answer. At 1% loss with 100 ms pauses, single links still
expired 4 times in 70 s. A renewal whose grant is late is now followed by another after 10 ms and two round trips: 18 expiries in 30
minutes, never at two replicas at once, so no takeover and no election in 1,623 pauses. That run had 10,000 ops/s, on a
machine whose load average was 45 to 70 on 32 cores. Offered 300,000 ops/s on an otherwise idle machine, 90 s had 2 such expiries,
no takeover, and no read that waited for a lease among 22.6M commands. Client connections lost packets too, which limited
that run to 180,000 ops/s.

That limit was the generator's. With one request in flight, 2% of the requests hold their connection for 200 ms, which is 4 ms on average, and 1,000
connections then carry under 250,000 a second. `--packet-loss` drops packets only between nodes, and all 300,000 are served.

That run also showed commits stalling for 200 ms without any pause. Nine append links had 93 retransmission timeouts in 20 s, so two of a slot's three often
overlapped. Connections between nodes now set `TCP_RTO_MIN_US` to 20 ms, which takes effect from Linux 6.15. One timeout then makes no request late.
No other value was tried. One run of 20 s each at 300,000 ops/s, with 1% loss and 100 ms pauses:

| Least timeout | Pauses | Late windows, s | Read p99, ms | Write p99, ms | Takeovers, failures, lease waits |
|---|---|---|---|---|---|
| 200 ms | 15 | 6.55 | 129 | 142 | 0 |
| **20 ms** | 19 | 0.95 | 17 | 22 | 0 |

## Elections

Shortening openraft's timers was rejected after reading its source:

- Its heartbeats wait for the previous answer, so a lost packet interrupts them for 200 ms.
- It restarts an election after the same timeout, so slow disks would never complete one.
- Its leader refuses writes once `election_timeout_max` has passed without an answer, which used to end the leadership.

So a one-way heartbeat stream feeds the same silence timer, and the follower triggers the campaign. A refused write waits
for the next answer.

The first version doubled the time allowed for an election, from 250 ms. With every controller's syncs delayed, that
wasted elections, so the allowance now includes four of the last measured sync. From the leader's pause to the new leader's
first commit, one run each:

| Sync | Doubling only | With the measured sync |
|---|---|---|
| 100 ms | 0.84 s, 1 term | 0.88 s, 1 term |
| 500 ms | 6.6 s, 3 terms | 3.3 s, 1 term |
| 1.5 s | 21 s, 5 terms | 10.8 s, 1 term |

No election started while the leader was alive.

**Reports to all three controllers** were planned, so that a new leader could act at once. They were not built. Every node
already has an idle connection to each follower, and answers its `Welcome` with its current report. From the election to the
`Assign` takes as little as 2 ms, which does not justify three times the report traffic. The leader waits for the nodes of two
zones, since it would otherwise choose among the first to connect.

## Partitions

Silence that spans zones waits 5 s. After an outage, silent owners keep their slots while links keep returning. A fixed 12 s
would have been simpler, but a node that died during the outage would then miss P5.

The simulator and the mock cluster found three wrong guesses, and the test with 5,000 mock nodes a fourth:

- **"A partition makes all leases expire together."** They expire up to a renewal apart. The first looked like one silent machine,
  and its slots went to a node that expired 30 ms later. Reports now also list the processes that are overdue.
- **"After an outage every silent owner deserves the wait."** One that was killed during the outage made an existing test miss
  P5. A connection that closes before its expiry is evidence of an exit. One that closes later is not, which also
  corrects an older rule: keepalive closes connections in a long partition.
- **"An outage means that no node renews."** With links returning at random, one node has a quorum within a second. It is now
  a majority of the slots, with owners in more than one zone.
- **"Absent reports show an outage."** One zone loss of three took 7.7 s on a starved machine. The likely cause, reproduced in the
  mock cluster, is a new leader that needs over a second to collect the reports and takes their arrival for a heal. Absent
  reports now count only if a storage node says that it had lost the leader.

With real processes, all 63 links between zones were cut for 8 s and restored at random times over 10 s. No slot moved.

Three rules changed once hundreds of real processes had run ([scale-rehearsals.md](scale-rehearsals.md#short-leases-and-groups-at-3000-processes)):

- Any two silent owners in different zones counted as a partition, so pausing 9 of 198 nodes cost 5.3 s. Silence now spans zones only if a
  sixteenth of the slots is affected outside the worst zone, which one node of nine exceeds.
- That alone made every stall of an overloaded machine a takeover. So outside the worst zone an expired owner gets 1 s.
- A heal protected every silent owner for up to 12 s, and a burst of session timeouts looks like a heal. Seven nodes that were killed during one kept
  their slots for 9 s. It now protects only owners that have not returned, or that somebody still hears.

## Results

Reference cluster, `tercet-bench suite recovery --systems tercet --cases CASE -- --duration 9s --rounds 5`. Milliseconds after
the fault, from the nodes' logs, as median (worst):

| Step | Crash | Silent machine | Leader's zone |
|---|---|---|---|
| The first lease expires | | 231 (244) | 246 (247) |
| The new leader has committed its first entry | | | 252 (262) |
| `Assign` is proposed | 9 (11) | 232 (248) | 258 (299) |
| The claim starts | 23 (28) | 242 (258) | 267 (306) |
| The last slot is served | 221 (254) | 278 (285) | 303 (337) |
| Every node redirects to it | 231 (263) | 282 (296) | 318 (340) |
| Recovery time in s | 2.45 (4.0) | 0.45 (1.1) | 0.55 (0.7) |
| Collateral in s | 2.15 (3.7) | 0.1 (0.8) | 0.2 (0.3) |
| Steal | 30% | 9% | 3% |

The takeover is within the targets of 0.3, 0.4 and 0.5 s, and the recovery time of this run is not. Nothing was refused. The rest
comes after the takeover, while the successors serve half as much again as their own load from cold slots, beginning with
the queued requests. That part was not profiled. The crash's figure is dominated by steal: one round was late even before its fault.

With the cluster and eight busy loops on four cores, and more load than it could serve, no lease expired in 65 s except that of
the one node that was then paused. Its `Assign` came after 237 ms.

Idle, in a release build of the reference cluster, a compute node uses 1.25% of a core (at most 1.31), a storage node 0.67% and the leader 1.4%.
In a development build, a compute node uses 1.8% of a core, of which 0.4% is the lease thread. A storage node uses
0.7%, the leader 1.3% and a follower 0.5%.

## Thirty minutes at peak load

`tercet-bench suite recovery --cases random-pauses` at 0ed832b: 300,000 operations per second, 1% loss between nodes, and a 100 ms pause of a random process about once a second. These are three runs of 10 minutes, not one of 30.

| Steal | Pauses | Takeovers, elections, lease waits | Timeouts | Read p99, ms |
|---|---|---|---|---|
| 16% | 538 | 0 | 9,879,329 | 259 |
| 0 | 523 | 0 | 0 | 6.5 |
| 0 | 538 | 0 | 0 | 2.5 |

The first run served only 284,000 operations per second. Even so no lease expired at any replica.

## Slow takeovers in young or busy clusters

With little data a silent zone took 1.1 to 1.4 s, and 2 to 5 s just after a preload or a burst of writes. The guess was that load lengthens the silence timeout.
**It did not in any run.** The timeout was 250 ms after every preload and burst, also at a load average of 118 on 32 cores. The logs showed three other causes.

| Cause | Evidence | Change |
|---|---|---|
| The timeout was 1.5 s in a process's first 5 s, and a small preload ends sooner | A fault 3.6 s after the start: election after 1.50 s, recovery 1.65 s | The period is 1 s. In the simulator, an owner that has run for 2 s is replaced within 350 ms |
| Both followers campaigned within a millisecond | One of eight zone losses skipped to term 4, and elected after 0.60 s instead of 0.28. Presumably the later follower deposed the winner | Heartbeats leave at the same instants, and followers campaign 50 ms apart, the greatest ID first. Six later elections each took one term, which is too few to prove the gain |
| The survivors are still busy with the burst | Recovery 1.4 s with the slots assigned after 0.29 s; see also the first run below | None |

An idle 32-core machine, da820790, the leader's zone paused, three runs:

| Fault time | Slots assigned, s | Last slot served, s | Recovery, s | Collateral, s |
|---|---|---|---|---|
| 0.5 s after the default preload and its compaction, at 100,000 operations per second | 0.23, 0.23, 0.23 | 0.27, 0.25, 0.25 | 0.45, 0.30, 0.30 | 0.10, 0, 0 |
| 0.5 s after 4 s of 20 kB SETs in a closed loop, at 60,000 | 0.23, 0.26, 0.26 | 0.56, 0.28, 0.29 | 2.05, 0.35, 0.35 | 1.65, 0, 0 |

The run of 2.05 s had 4,348 `TRYAGAIN` replies and 2.3% steal. It was not traced further.
