# A new controller leader removed the last replica with a backup's log

- **Found by:** reading [the fix for drains in all zones](backup-gap-after-drains.md).
- **How it showed:** after a change of leader the third drain ended at once, and the backup had a gap.
- **Cause:** only the previous leader knew which replicas had just joined.
- **Fix:** a new leader assumes that all have. It waits for three reports instead of two, because the second can describe a slow upload that started before the join.
- **Rejected:** storing the joins in Raft, which needs a new command and new state for a rare event.
- **Tests:** `new_leader_keeps_the_last_old_replica_until_the_backup_has_passed`, `drains_in_three_zones_leave_no_gap_across_a_leader_change`.
- **Cost:** planned replica switches wait up to 30 s after a change of leader, or 90 s if the last report is from a continuous backup that has stopped. Copying, and the replacement of a failed node, do not wait.
