# A cancelled copy hid a lost topology

- **Found by:** independent testing (model-run).
- **Symptom:** after a storage scale-out, each new node's drain was cancelled before its copy ended. All controllers were then restored from older backups, and compute restarts passed the epochs.
  The old storage nodes started as members of slots that they had deleted: 248 of 500 acknowledged keys read as absent, and the status had no problem.
- **Cause:** [an earlier fix](learner-restart-starts-recovery.md) removed a former member's marker as soon as it became a learner, although a switch needs its report of readiness.
- **Fix:** the marker stays until the copy is complete. The learner is ready only once the batch that removes the marker is durable.
- **Rejected:** restoring the marker at each cancellation. A switch can follow a report from before the cancellation, so a plain restart could start the replica recovery again.
- **Tests:** `only_a_former_member_that_has_completed_no_copy_since_reports_lost_changes`, `former_member_keeps_its_departure_marker_until_it_is_a_ready_learner`.
- **Cost:** at most one more sync before a switch. No format changes.

## After a complete copy

- **Symptom:** with six storage nodes, three completed and cancelled drains and 24 compute restarts, 18 of 40 keys read as absent, and a later recovery of the replicas did not bring them back. A slot whose copy was complete has no marker, so its former member voted with an empty or partial log. So did a node that followed the old topology without a restart.
- **Cause:** the node cannot tell a lost topology from a switch that it has missed, and assumed the switch.
- **Fix:** it need not tell them apart. A former member that becomes a member again, and was no learner just before, is stale for that slot. After a real switch both retained replicas have every record, so it only catches up.
  After a lost topology, two such replicas block the claim, and the new replicas keep their data for `tercet recover-replicas`. The verdict is saved before the promise that replaces its evidence.
- **Result:** in the same run, those 18 keys got `TRYAGAIN`, and all were right after `tercet recover-replicas`. It takes a minute, so only the unit tests are kept.
- **Rejected:** reports that name the replica change. They need a new field in the topology, and miss a learner whose copy was complete and not cancelled.
- **Tests:** `former_member_that_starts_as_a_member_does_not_vote_even_after_another_restart`, `former_member_votes_at_once_only_if_it_returns_as_a_learner`.
- **Cost:** a former member that restarted during its switch was stale too, which [caused an outage](returning-member-stale-after-restart.md). No format changes.
