# A drain during large writes became a takeover

- **Found by** independent testing of the promises (model-run).
- **Symptom.** Eight clients SET values of 2 to 20 MiB during drains, and 13 of 128 writes got UNKNOWNOUTCOME (7 of 134 at c671c9f, none
  without drains). The range's other slots got TRYAGAIN. No acknowledged write was lost.
- **Cause.** Three fixed timeouts of 1 s ignored progress: the owner's wait for commits, the controller's wait for the release, and a
  command's wait for its slot. A range was released as a whole.
- **Fix.** Every 250 ms the owner releases the slots that are ready, unless over 32 are not, which would fragment the slot map. It reports
  that it is waiting for the others, and meanwhile the timeouts of the controller and of commands do not run. This also covers replica
  changes, cancelled handoffs, and transactions that cannot be undone.
- **Tests.** `drain_waits_for_a_large_record_and_moves_the_other_slots_meanwhile` and `transaction_that_cannot_be_undone_survives_a_handoff`.
- **Cost.** Reads of the slot wait for its record too. `ComputeReport` has a new field, which an earlier leader ignores.
- **Limits.** A record has 8 s and a transaction 60 s. An evacuation still fences its slow owner after 1 s. A large key that was written just
  before the release may have to be loaded by the target, and gets TRYAGAIN if that takes over 150 ms.
- **Regression.** [Idle slots waited](drain-holds-idle-slots.md) for over 32 others.
