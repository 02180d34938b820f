# A replica that was paused with its owner kept misdated writes

- **Found by:** independent testing of [an earlier fix](frozen-clock-short-ttl.md) (model-run).
- **How it showed:** after a pause that stopped the clocks of a zone, `SET EX` got `UNKNOWNOUTCOME`, and took effect with a TTL that was short by the pause.
- **Cause:** the paused replica saw no silence, and stored the records that the other two discarded. The owner ended its epoch, and its next claim adopted the longest of the first two logs.
- **Fix:** the owner remembers each slot's commit LSN. For 3 s, its next claim treats the promises of one replica with a longer log as lost, so the other two form the quorum. Any quorum is safe, and no message changes.
- **Rejected:** sending each record to the owner's own zone only after a renewal would cover a crash too, but adds renewals and a delay to every write.
- **Tests:** `ttl_from_a_stopped_zone_is_withdrawn`, which failed in 2 of 6 runs before and 0 of 30 after; `withdrawn_tail_is_adopted_only_if_no_quorum_lacks_it`.
- **Cost:** if the claim needs that replica, it takes 3 s longer, or moves to another node after 2 s.

## After a crash of the owner

- **Cause:** only the crashed process knew that the records were misdated, so the next claim adopted them.
- **Fix:** any claim avoids, for 0.5 s, a replica that has uncommitted records and whose clock is over 1 s behind most others. So a new process reads two storage nodes' clocks before its append connections open.
- **Tests:** `ttl_from_a_stopped_zone_is_withdrawn_after_a_crash_of_the_owner`, which failed in 5 of 6 runs before; `tail_of_a_replica_with_a_slow_clock_is_adopted_only_if_no_quorum_lacks_it`.
- **Cost:** a process's first append connections open one round trip later. That is unmeasured. With one slow clock, independent review (model-run) measured a write gap of 0.59 s instead of 0.31 when another zone crashed, and 0.8 s instead of 0.4 for a takeover in that outage (one run each).

## Open

- **Another replica fails.** No claim can fix this. The two remaining logs are the same as if the write had been sent before the pause, and acknowledged with the failed replica's copy. So P1 requires adopting it (`ttl_from_a_stopped_zone_is_withdrawn_while_another_replica_is_down`). Only the rejected option would prevent it.
- **Another replica answers after the timeout.** The node logs that, and only then does the test of the owner's crash accept a short TTL.
- **The owner fails, and the claimant does not see the slow clock,** because that has been corrected, or was last read before the pause.

## What the clock comparison of zone reads cannot do

This is an argument; no variant was built.

- The [comparison](../zone-reads.md) runs at the owner, after a grant. The local replica has stored the record by then, and the claim that must
  adopt it follows the failure of another replica, so no knowledge of the owner or the claimant helps.
- The replica would have to compare the clocks itself, from a time in each append message. That reveals nothing when both clocks stop for
  equally long, which is this case. A difference of 1 s with the owner stopped for longer already starts the hold.
- One order of sends would close it: the two remote replicas first, and the local one only once a record has committed or a quorum has granted a
  later renewal. A commit would then wait for the farther zone, and both streams between zones would need small batches.
