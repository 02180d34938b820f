# One lifecycle for owned and followed tables

**Problem.** A slot's state was stored in eight places, and three loaders (takeover scans, handoff preloads and large keys) each had
their own retries. The simulator ran a fourth, which served only after a full load. Successors and the warm return would have been
a fifth and a sixth. One locked slot also delayed every claim, because the ownership task awaited slot locks inline.

## The common form

A successor's table, a handoff target's, and that of a node that has just lost the slot are the same thing: a partial cache of the log
at a committed position. They differ only in their *goal*: large keys, all keys, or whatever is there. A claim takes any of them,
catches up to the adopted position, and serves. So `tercet-residency` has one `Follower`, one `Entry` per slot with a `Goal`, and
one `SlotState`.

**Loading into a table that moves.** An owned table can install a snapshot of any later LSN, because a key that is still unknown has
not changed. A followed table skips updates of unknown keys, and list deltas are not idempotent. These were compared by reasoning:

| Option | Verdict |
|---|---|
| Scan everything first, buffer the log beside it, and replay (the old preload) | Cannot add a key to a table that is already following, which a successor does all the time |
| An LSN per key, and skip older records for it (the old large-key preload) | Does not extend to hash ranges without an LSN per range on the path of every effect |
| **Install a snapshot exactly when the table reaches its LSN** | One rule for keys and ranges. A read sets a barrier at the last record received, and asks for at least that LSN |

Member ranges of one key are read at different LSNs. The key is installed at the least, and is exact from the greatest, because member
updates are idempotent. If the key has become a list meanwhile, that argument fails, so the load starts over.

**What the claim accepts.** The table must be at the adopted position, or at the claim's own `EpochStart`. A deposed claimant's follower can
be further ahead. It could never serve that table, but would later retain it under the wrong position and apply deltas twice.

**Loads are futures, and the rest are state machines.** Writing the stream decoding as explicit states would have doubled it. A load is
an `async fn` over a `Host` trait, without a runtime or a clock, and the simulator polls it with a waker that does nothing. The simulator
now checks every resident key against the log after each install and before each write. It found no bug in the first 4,000 seeds, which had
about 12,000 warm claims and 1,400 reverted tables (extrapolated from 888 and 108 in 300 seeds).

## Successors

**Which slots to follow.** Following every slot would learn of a large key at its creation, with no load at all. It would also add a
fourth copy of every write, which we estimated at 15% of a pipelined SET and did not build. Successors therefore follow only slots in
which a listing has found a large key. For the same reason they keep no hot small keys; `takeover-backlog.md` has a later measurement.

Two wrong guesses, both found with three boards of 5M members, written in 12 s, at `--max-load-rate 1MB`:

| Design | Result |
|---|---|
| List every second | Not warm after 100 s. We blamed late detection: a board grows by 20 MB in that second |
| The owner announces growth of 512 KiB through the replicas, and listings drop to one in 5 s | Each board was loaded at 4 to 7 MB. Two of three were dropped 4 s later with `TooOld`, and then needed 200 s |
| **Receiving is separate from applying, and is not maintenance work** | Warm when the writes ended. A crash then cost 0.25 s, equal to the first answer, with no `TRYAGAIN` |

The follower had stopped reading while it applied the backlog behind its barrier, and 128 MiB of retained WAL lasts two seconds of bulk
writes. The last row changed the read's class too; the two were not separated, and the announcement was not tried without them again.

Per-slot periodic work took 3.6% of a core on a node with 16,384 slots (profile, one run). Only slots that are followed or loading are
visited now.

## Size

The rewrite was meant to delete more than it adds, and did not: outside the simulator and the test directories it added 4,369 lines
and removed 3,173. The new crate has 2,700 lines without its unit tests, and includes successors and the warm return.

## Reads that outlived an ownership

The independent check found that a retained table kept its fetch and scan tickets. A follower ignores the effects on keys
that an empty table lacks, so nothing revoked them, and a reply from before the loss could be installed after the return,
over another owner's writes. It needs a read in flight across both, and was reproduced only in a unit test. The rollback
at the loss now revokes every ticket.
