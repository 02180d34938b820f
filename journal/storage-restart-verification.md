# Verifying a restarted disk

## Problem

A and B acknowledge record R while C lags. A restarts from an older copy of its disk, and the owner
dies. A claimant that fences A and C loses R. A disk UUID cannot detect this, and a mark at the
controller is up to 5 s old.

## Options

1. **Vote once the owner confirms the mark, or a new epoch is fenced on both peers** (the first
   design). Unsafe: a claimant can fence B and C and die before `EpochStart`. A then votes, and the
   next claimant uses A and C.
2. **Compare logs with both peers at startup.** Unsafe too: R can be in flight to B during the
   comparison, and the owner then commits it with A's acknowledgement from before the rollback.
3. **Put a trust level in the promise** (chosen). A claimant needs two verified promises or all
   three. A slot is verified once it holds what its owner had committed at `Attach`, and the owner
   forgets a replica's acknowledgements when it reattaches. With one faulty zone this needs no
   witness at all, and a restart of all three needs no extra message.

Marks matter only in the exception: with a peer recorded as down, an unverified replica trusts
itself, so that a plain restart does not block. Peers are not witnesses, although the first design
had them: they would add a protocol for a case that is already outside the promises.

## Details that a simpler version gets wrong

- Comparing a witness's mark with the current mark misses a rollback after a second restart, because
  the boot count has grown. The disk keeps the end position of its last 32 boots.
- One registration cannot both read the old mark and record the new boot: a crash between the
  controller's write and the disk's looks like a rollback. Startup registers twice.
- Lost promises come from the topology, but only at startup or on joining. Applying them always
  would fence an old owner in the middle of a handoff.
- A corrupt disk keeps its node ID, since an empty log is a rolled-back log. It needs no replica
  change. The cost is that corruption in the WAL, the manifest or a run's directory rebuilds the
  whole node.

## Evidence

With the distrust of unwitnessed restarts removed and the marks kept, the simulator loses a committed
record within 2,000 seeds. Marks alone are not enough.

A stalled disk was missed at first: its node keeps reporting, so it was never down, and a restart in
another zone then blocked claims. A write that is blocked for 3 s now counts as down.
