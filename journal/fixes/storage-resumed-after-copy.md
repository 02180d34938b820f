# A resumed process voted after a copy of its disk had run

Found by independent testing (model-run). About 270 of 286 acknowledged keys were missing after a fail-back.

**Cause.** Only a restart made slots unverified, and a witnessed mark of a later boot was ignored.

**Fix.** A registration puts the boot count into the topology. An owner closes the connection of a process with a lower one
before it counts any promise, and that process exits when it gets the topology. This needs no clock. A boot after the
claim's epoch was assigned restores that epoch's promise, so it acknowledges nothing that the claim must find.
A mark of a later boot also stops the process; that alone let a claimant without a mark get a vote.

The boot count is not merged into the witnessed mark: that would erase the evidence of a rollback in the previous boot.

**Failed attempt.** Making slots unverified after 2 s without any compute node narrowed that window, but `heal_whose_links_return_over_ten_seconds_moves_no_slot` failed with it, for a reason that was not found.

**Tests.** `process_with_outdated_boot_count_neither_promises_nor_acknowledges`,
`resumed_process_exits_after_its_copy_has_run_at_its_address`, `mark_of_later_boot_withdraws_votes`.

**Limit.** A deposed owner, the old process and a third replica that all lack the new topology still formed a quorum; see [storage-copy-votes-beside-original.md](storage-copy-votes-beside-original.md).

**Cost.** One key of the topology for each storage node that has restarted. It needs cluster version 5.
