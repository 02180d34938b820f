# Logs with holes: a lagging replica as a witness

**Problem.** If a storage node died while another replica was behind, writes waited for the copy: 3 s for 250 MB, 20 s for 1.6 GB, and 14 s
per GB of snapshots. That was the last exception to the 10 s.

## Options

| Option | For | Against |
|---|---|---|
| Holes in the slot's log, as in Aurora | One log, written once | Memtables, flushes, run LSN ranges, snapshots and `ReadLog` all assume a gap-free log. Claims must rank logs with holes, and peers must serve records from behind one. |
| Write to a spare node, as in BookKeeper | No hole | Needs a controller commit and a fourth node, and readers must merge ranges. |
| **A separate witness log, whose acknowledgements count only with one partner's** | The engine's logs, reads and the ranking of promises are unchanged | Records are written twice, with a second sync per batch, until the gap is closed |

Only the third was built.

## Why it is safe

Call the complete replica A, the witness B and the failed one C. B's witness log has every record after the commit LSN at which it started.

- The hole is committed, and B is no holder of it, so A and C are. Every committed record is thus on two replicas, and after the loss of
  any one, the other two can complete each other: the lowest missing record is in a peer's log or in the own witness log. So a witness log is
  never served to peers.
- Whatever B's acknowledgement commits is in A's log. A claimant that has A's verified promise can ignore B's witness log. Without it,
  B's promise does not count until B's own log has reached what it acknowledged, which needs no owner.
- B's ordinary acknowledgement still means "everything up to here". Only that one verifies a restarted disk, prunes history and completes a replica change.
- A backup finds the end of a log by asking two replicas. B refuses that question while it has an obligation.

A restarted replica may be a witness, since a restart is the usual cause of a gap. One that is known to have lost data may not. An undetected
rollback of B leaves the hole on A alone, as it is without witnesses.

## Wrong guesses

- *Always be a witness while lagging.* Then the failure of the partner, which is the very case to survive, blocks claims. The owner asks only after a commit has waited.
- *Replace the partner once the new one has all that B acknowledged.* The new partner can be rolled back and verified again while an old acknowledgement
  is still in flight. Partners accumulate instead.
- *Treat the witness log as one more peer in the rotation.* The model cannot see that; 6 of 20,000 simulator seeds then made no progress. A claim's short gap never
  asked it, and a peer that answered `TooOld` and then failed to send a snapshot kept its turn forever. The witness log is now read after any failure,
  once for each end of the log.

The model (`docs/model-checking.md`) found no counterexample in 45 million states with replica changes and rollbacks, and one for each of six removed rules. Without a limit on the
number of witness acknowledgements, even its smallest configuration did not finish in two minutes.

## Releasing a witness

At first an obligation ended only when the witness had copied its whole gap. On separate machines, two zones were silenced in turn, 21 s apart, while a storage node lagged. It was
still a witness for 603 slots, although the first zone had returned, and those slots had no owner for 17 to over 60 s.

| Option | Outcome |
|---|---|
| Let a claim count the witness with any peer whose log covers the obligation | Not built. The promise would carry the obligation's position, and it helps only where no write has followed: an active session goes on extending the obligation |
| Replace the partner | Unsafe, see above |
| **The owner releases the witness once both its peers have acknowledged** | Chosen. Those records are then committed as if there had been no witness, so nothing new is trusted |

The release ends the session, and ends the obligation if it covers all witnessed records. Otherwise the witness says so, and is released again. It also says so when it is attached, so a new
owner, or a restart, needs no state. A release is therefore not written to disk. Idle slots of a silent peer look acknowledged, so the owner also requires both peers' links to be current.

The model lets a release arrive at any later step. Its seven configurations with witnesses pass, with up to 39 million states, and each of the two rules has a counterexample without it. 100,000
seeds pass, with 36,330 releases. With real processes, a gap of 1 GB, and the second zone paused together with a compute node 6 s after the first had returned, the longest outage
fell from 4.6 s to 0.26 s (one run each, on a busy machine).

## What still waits for the copy

| Case | Finding |
|---|---|
| The switch of a replica change | It does not wait. The planner postpones it while a retained replica reports a lagging slot (`crates/tercet-cluster/tests/controller/replica_change.rs`), and a switch that meets a new gap is cancelled after the claim timeout |
| The lagging replica is stale or full | Inherent. It cannot be a second copy of anything, so with the failed replica two zones are faulty |
| The partner fails before the other peer has caught up | No replica that answers has the whole log. The returning peer could complete its own log from the witness log, which is short. But the witness log would then be served to peers, and claims would have to rank it: the design that was rejected above. Later [built for running owners](fixes/storage-witness-partner-fails.md) |
| A write above 16 MiB | A few lines would remove it, since a session already copies the records that it does not hold. But the witness log is written by the append thread, so every slot would wait for that write, and a write of over 3 s gets the only remaining replica beside the partner recorded as down. It needs record files in the witness log first. Now only its own slot waits |

`tercet_storage_witness_slots` counts the obligations.

A whole run of `remove_guards` found 12 of 13 removals: new faults had changed every seed's schedule, and no seed of 2,000 still sent a
read to a replica with a discarded tail. That case is now a script, and all are found, including one for the release.

## Copies that make progress

A copy had 5 s for each response. A peer now reports progress twice a second, and the receiver counts any byte, so one record of 400 MB on a slow link does not time
out. A snapshot request is ended after 2 s without data, and the slot at which it stood continues alone. Ending it after 2 s on one slot was rejected: at 120 MB per slot every
slot would restart once.

A list with 12,000 `LREM` and `RPUSH` pairs did not reproduce the endless rebuild on the released program in a short test, so the test uses a value that takes 7 s on a slow link.

## Results

`GAP_MB=2000 DURATION=5s crates/tercet-log/benchmark.sh second-failure`, three runs on 32 idle cores: the longest outage of a slot was 0.21, 0.23 and 0.26 s, and no request failed.

That load used a single slot, because `--tag-slots` is a list and not a count. With all slots, on a busy machine, the outage was 0.25 and 0.28 s for a gap of 250 MB, and 0.24 s for 2 GB of snapshots. On an idle one it was 0.28 and 0.27 s.

## A catch-up that never asked the right peer

Seed 86303 of 100,000 left a slot without writes. The partner's copy was corrupt and had folded the witness's gap, so it answered
`TooOld`. The other peer had the records, but could supply no snapshot. Every fifth failure asks for records again, from the next peer.
That used to alternate, but a read of the witness log now takes one of the five turns, so the same peer was asked forever. The
retry now goes to the peer that did not answer `TooOld`.
