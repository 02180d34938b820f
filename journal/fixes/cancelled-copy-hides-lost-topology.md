# A cancelled copy hid a lost topology

- **Found by:** independent testing (model-run).
- **Symptom:** after a storage scale-out, each new node's drain was cancelled before its copy ended. All controllers were then restored from older backups, and compute restarts passed the epochs.
  The old storage nodes started as members of slots that they had deleted: 248 of 500 acknowledged keys read as absent, and the status had no problem.
- **Cause:** [an earlier fix](learner-restart-starts-recovery.md) removed a former member's marker as soon as it became a learner, although a switch needs its report of readiness.
- **Fix:** the marker stays until the copy is complete. The learner is ready only once the batch that removes the marker is durable.
- **Rejected:** restoring the marker at each cancellation. A switch can follow a report from before the cancellation, so a plain restart could start the replica recovery again.
- **Limit:** a slot whose copy was complete before the cancellation has no marker. Only the node's other slots, or an epoch, then show the loss. Closing that needs reports that name the replica change.
- **Tests:** `only_a_former_member_that_has_completed_no_copy_since_reports_lost_changes`, `former_member_keeps_its_departure_marker_until_it_is_a_ready_learner`.
- **Cost:** at most one more sync before a switch. No format changes.
