# The simulator

## Choices

- Own event queue over the sans-IO code, not an async simulator: pauses and clock rates are then one
  field each.
- The planner places all 16,384 slots, but only up to 6 have logs. 40,000 seeds took 327 CPU-seconds
  in a release build: 8 ms each, with about 4,000 events.
- Each seed disables a random subset of the faults and draws its own sizes and latencies.

## Bugs found

| Frequency | Bug | Fix |
|---|---|---|
| 8% of seeds | Quarantine missed one kind of engine file, so the node never started again. My first fix guessed the wrong prefix. | The engine identifies its own files. |
| Seed 0 | A claimant adopted a tail whose only holder then lost it. The planner never timed the claim out while replicas were unverified, and they are verified only by a claim. | Claims always time out. |
| 1 in 6,000 | Two equally lagging replicas copied each other's snapshot forever. | A snapshot for a gap must be newer than the log. |
| 1 in 40,000 | A fragmented record overtook its slot's earlier records, on every retransmission. | The writer keeps the order; a gap is a protocol error. |
| 1 in 40,000 | A dead process's delayed registration superseded the live disk at its address. | A superseded node registers again. |
| 3 in 1,000,000 | With one zone lost, a replica with a corrupt block and a gap waited for a repair snapshot. That needed a commit, which needed the gap closed. | Gaps are closed before repairs. |

All six blocked progress or repair. No seed has found a safety violation in unmodified code.

## Changes to the checks

- "An intact disk has no corrupt slot" was wrong: the engine treats a read error as corruption and
  repairs the slot. Hosts with injected I/O errors are exempt; the first change had exempted all.
- One seed in 100,000 drained every running storage node of a zone that had lost a disk, which leaves
  no replacement. The schedule now cancels such drains when it ends, and no others.

## Removing guards

The first run of `remove_guards` detected 7 of 11 removals.

- The missing sync was reported under a message that the tool did not recognize.
- Promises restored from the controller, and the lease assumed after a restart, each need several
  faults within half a second. 2,000 seeds do not reach them, so each has a script.
- Ranking logs by LSN alone passed 2,000 seeds. The network delivered a dead sender's packets even
  after a power loss, so long divergent tails were rare. It now drops them, and has zone partitions.
  Truncated records rose from 0.2 to 0.9 per seed.

All 11 are now detected.

Real processes show three removals: the second acknowledgement, truncation and the stale-disk check.
Two that were tried do not show. Without the sync, the `power-loss` scenario passed, probably because
direct writes have already reached the virtual disk. Without the fence check, a paused owner got no
write acknowledged, since replicas also tell it of the fence unasked. For the same reason
`pause-compute` counts no rejected append. With its inbound traffic held past the resume
(`pause:compute-0@0s+15s one-way:others/compute-0@300ms+15s`), unmodified storage rejected 63.

A complete run of `--processes` reported `NotLinearizable` for the second acknowledgement and the stale-disk
check, and only a node's panic for truncation. With the lease ignored, storage rejected 300 appends.

## The liveness check

**Problem.** Several outages passed every seed, because the last check only waited for commits. Its first extension trusted the nodes' reports, and looked only at the sampled slots.
No learner ever reported the other slots, so each replica change stayed pending for good, and storage was never balanced again.

Those slots now move with their range, so the status's own verdict can be required. The check also inspects the successors' tables, and watches every followed table during the faults.

| Mechanism removed | Failed seeds |
|---|---|
| An assigned slot's own goal | 22 of the first 200 |
| An absent successor keeps its tables | 20 of the first 643 |
| A degraded node recovers | 20 of the first 1,108 |
| A change that blocks a repair is cancelled | 20 of the first 1,858 |
| Balancing resumes after a replica change | 5 of 2,000 |
| A successor checks its keys after a write | 3 of 2,000 |
| Lists are sent again to a restarted or new replica; a release times out; a claim gets a new epoch | None. Another timer does the same within the bound |
| The departure marker; a learner's copy after a restart; the order of zones | None. Random faults rarely meet a return, so scripts cover those |
| The size ratio of a followed key; large keys across a flush | None. The simulated keys are too small |

It found [a cluster-wide outage](fixes/old-disk-starts-recovery.md), and two ways to a cold takeover ([one](fixes/successor-misses-recreated-key.md), [two](fixes/superseded-claim-drops-table.md)).

**Wrong guesses.** That a key which exists at two LSNs stayed between them: one record can flush and write it. That a list counts once it is read: it counts when its listing ends.
That each hot key must be held: with thresholds of 32 bytes, a read finds keys large that no listing does. That a valid lease shows service: a lost packet ends it briefly, so the loss of packets now ends with the faults.

**Open.** Of 38,000 seeds, one still fails the check of discarded keys. In seed 207181 a range gets three assignments within 130 ms, and one followed table is dropped as diverged, so its slot is served cold. Whether the table or the check is wrong is unknown.
