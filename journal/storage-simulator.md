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
