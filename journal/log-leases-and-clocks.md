# Leases per claim, and expiry by the storage quorum's clock

These choices were made by calculation, not by measurement.

## Lease granularity

**Problem.** A grant must name slots and epochs, or a node-wide renewal revives a lost slot. In a three-node
cluster a node owns 5,461 slots, so a deadline per slot means 5,461 x 3 replicas x 10 renewals = 164,000 stores
a second, to cache lines that the event loops read.

| Option | Cost per grant | Drawback |
|---|---|---|
| A deadline per slot | one store per slot | the above, on an idle node too |
| A deadline per storage node | one store | cannot exclude a slot that one replica refused |
| **A deadline per claim** | one store per claim | a replica that grants only part of a claim loses its vote for all of it |

The drawback matters only when a second replica is down too. When part of a claim is fenced, those slots are
marked first and the deadline is extended second. Readers load them in the opposite order.

## Quorum reads

The holder publishes the *send time* of the last renewal that a quorum granted, not a deadline. A lease read needs
`arrival < send time + 475 ms`, and a quorum read `arrival < send time`. So `--read-mode quorum` is one condition
and no second protocol. The first waiter triggers a renewal, and all who wait meanwhile share it.

## A wrong wall clock

**Problem.** A compute node whose clock jumps an hour ahead would log the deletion of every session.

| Option | Drawback |
|---|---|
| Stop expiring and hand the slots off | Until the handoff ends, `SET EX` stores wrong deadlines. It needs the controller and a second node. It acts one renewal after the jump. |
| Add the offset between the quorum's wall clock and ours | Wrong from each local jump until two new grants have arrived, including the jump that corrects the clock. |
| **Store the quorum's wall clock relative to our monotonic clock** | A skew under 1 s is not corrected. |

With the last, each reading is compared with the estimate, so a jump is noticed by the first command after it.
The median of three outvotes one storage node's wrong clock.
