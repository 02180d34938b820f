# An owner that renews its leases but cannot commit

Soak seed 18004 left a third of the slots without writes for 22 s. Zone b's disk was stalled, and zone b was
partitioned from zone a. Its compute node renewed leases in zones b and c, because a lease needs no disk, so the
controller kept it. Only zone c persisted its records.

Recording a stalled node as down (a46f9f4) did not fix this, since takeovers read the reports, not that flag.
The first reproduction passed on the unfixed code, apparently because a fault without a duration ends once every
slot has acknowledged one write. The named scenarios therefore hold the partition for 12 s.

| Option | Verdict |
|---|---|
| A stalled replica grants no leases | Not built: reads would stop when two disks stall |
| The owner reports commit timeouts | Not built: the owner may not reach the leader, and the report does not show whether another node would do better |
| The controller intersects "reaches the replica" with "the replica is writable" | Chosen: storage reports already hold both |

The rule applies in four decisions: suspecting an owner, choosing its successor, returning slots to it, and
transferring leadership from a leader that does not hear from the other writable replica. A full disk had the
same defect.

Longest gap between acknowledged writes, one run each, development build on a loaded machine:

| Scenario | Before | After |
|---|---|---|
| `stall-disk-in-partition` | 12.7 s (the whole partition) | 6.0 s |
| `stall-disk-with-partitioned-leader` | 12.3 s | 7.6 s |
| `fill-disk-in-partition` | 12.0 s | 2.9 s |

The 7.6 s include 3 s to report the stall, 2 s to transfer leadership and 1 s of suspicion.

A related defect: a storage node that reached the controllers but no compute node was never recorded as down, so
a restart in another zone left claims waiting for its promise (20.7 s). It is now down after 2 s without renewals
while its peers have them. `restart-during-storage-partition` has a gap of 3.9 s.

## A rebuilding replica

At first a rebuilding replica counted as writable. Soak seed 20005 then broke P5 by up to 16.9 s: zone c was cut off
from zone b, and its storage node lost its data, so zone c's owner could commit only after the rebuild. It now
counts as not writable, and such an owner is replaced.

By reading, the rebuild itself was slow because `TooOld` from the reachable peer sent a slot's next request to the
unreachable one, where each batch of 512 slots waited for its own 1 s timeout. One timeout now redirects all waiting
slots. The two changes were not measured separately. Together they take the seed's longest gap from 17.9 and 19.0 s to
2.8 and 6.0 s. The scenario `rebuild-in-partition` has the same faults but passes without the fix, so only
`tercet-chaos soak --runs 1 --seed 20005` reproduces the bug.

Review found that the first fix went too far. The reported count includes slots that are merely unverified after a
restart, so with another disk stalled no quorum looked writable and no owner was replaced. A replica with stale slots
is now avoided only when the others form a quorum.

The same soak (seed 13010) stopped a storage node with ENOSPC on a pre-written WAL segment. The rollback just before
had restored the segments as sparse files. A node now allocates such holes when it starts.

Seed 18015 was the full-disk form: its episode had a gap of 13.7 s under a 13 s partition before, and 2.4 s after.
