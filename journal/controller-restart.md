# A controller that may have lost its disk

## Problem

Raft loses a committed entry if a member that acknowledged it forgets it and then votes. Here that could
reissue an epoch or undo a replica change. I9 covers empty, corrupt and rolled-back disks.

## Options

1. **A random Raft ID per disk, and disk marks as on storage nodes.** An empty disk joins as a learner. A
   rollback is detected by marks that peers witnessed, and treated as an empty disk. Not built. It needs marks
   on every RPC, their persistence, and automatic membership changes. It also has a gap: a leader counts its own
   sync, and peers learn that mark only with the next heartbeat, so a rollback by one entry is not detected.
2. **Assume loss at every start (chosen).** Whatever this member helped to commit is also on a peer. It asks
   the peers for their vote and last log ID, adopts the highest vote, and supports no candidate with an older
   log. There is no detection and no membership change, and every restart exercises the same code.

## Details that reasoning changed

- A peer must sync before it reports its last log ID. Otherwise two members can wait forever for an entry that
  the third loses in a crash.
- The minimum log ID is persisted only for a disk known to be empty. If every start persisted it, an uncommitted
  entry of a permanently failed leader would block two intact members with no remedy. Now their restart clears it.
- A member with a log proceeds with one peer after 1.5 s, since a restart during a zone outage must work. So a
  rollback *together with* another controller's outage can lose entries that the third lacks. Option 1 would
  refuse service in most such cases. That is the price of option 2; the case is two faulty zones.
- Raft IDs were first the address strings. openraft's storage test suite needs `From<u64>`, so they are hashes
  of the address. The file holds no ID, so a copy of one disk can seed the others after a double loss.

## Evidence

`rolled_back_member_supports_no_candidate_with_older_log` runs a real member against mock peers. With the
minimum log ID removed, it fails: the member is elected with a log that ends at index 1 of 9. It was added
because the end-to-end rollback test cannot force the bad order: the former leader campaigns first on restart.

## The log store

Reads use a copy in memory, and one thread writes to redb. So a leader with a stalled disk still commits through
its followers: `tercet-chaos run 'stall-disk:leader@0s+14s kill:compute-0@200ms'` had a longest gap of 0.9 s.
