# One restart during a replica change kept every storage node from starting

- **Found by:** independent testing (model-run).
- **Symptom:** slots returned to a node with a slow disk, which was restarted just after the switch. It reported that the controllers had lost changes. From then on every starting storage node waited for
  `tercet recover-replicas`, which needs the whole cluster stopped. `tercet check-restart` succeeded meanwhile, and no alert fired.
- **Cause:** a member with a deleted, empty slot counted as proof of a lost topology. But a learner was ready once its records were queued, a cancelled copy also deletes the slot, and a switch can follow a report from before that cancellation.
- **Fix:** the proof is now explicit. A member that leaves replaces the process in its promise by a marker. A learner removes the marker [when its copy is complete](cancelled-copy-hides-lost-topology.md), and is ready only once the copy and that removal are durable.
  A cancelled copy sets no marker. The first topology marks the slots that an earlier release has deleted. A pending recovery fails `check-restart`, and has a metric and an alert.
- **Rejected:** comparing an epoch or topology version of the deletion with the controllers'. A topology that has lost changes reaches any number again. Durable readiness alone misses the old report.
- **Tests:** `only_a_former_member_that_has_completed_no_copy_since_reports_lost_changes`, `learner_copies_committed_records_and_does_not_vote`, `restart_is_not_safe_during_a_recovery`.
- **Cost:** one WAL entry for each slot that leaves or returns, and one sync before a switch. No format changes.
