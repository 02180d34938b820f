# A replica that was paused with its owner kept misdated writes

- **Found by:** independent testing of [an earlier fix](frozen-clock-short-ttl.md) (model-run).
- **How it showed:** after a pause that stopped the clocks of a zone, `SET EX` got `UNKNOWNOUTCOME`, and took effect with a TTL that was short by the pause.
- **Cause:** the paused replica saw no silence, and stored the records that the other two discarded. The owner ended its epoch, and its next claim adopted the longest of the first two logs.
- **Fix:** the owner remembers each slot's commit LSN. For 3 s, its next claim treats the promises of one replica with a longer log as lost, so the other two form the quorum. Any quorum is safe, and no message changes.
- **Rejected:** sending each record to the owner's own zone only after a renewal would cover a crash too, but adds renewals and a delay to every write.
- **Tests:** `ttl_from_a_stopped_zone_is_withdrawn`, which failed in 2 of 6 runs before and 0 of 30 after; `withdrawn_tail_is_adopted_only_if_no_quorum_lacks_it`.
- **Cost:** if the claim needs that replica, it takes 3 s longer, or moves to another node after 2 s.
- **Open:** the records are then adopted, and also if another process makes the next claim (`..._after_a_crash_of_the_owner`).
