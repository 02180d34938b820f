# Drains in all zones left a gap in a continuous backup

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** after draining one storage node of each zone at once, about 2 s could not be restored, although the backup was current.
- **Cause:** new replicas start from snapshots, and lack the log at the backup's position. The backup gave up after two such replicas, and the third could be removed before its next upload.
- **Fix:** the backup asks the third replica too. While a continuous backup reports, the planner keeps a slot's last old replica until three further reports. A replica that is recorded as down is not kept.
- **Failed attempt:** keeping it only while it could vote. One late report then released it, and the test failed in 2 of 12 runs.
- **Follow-up:** [a change of leader](backup-gap-after-leader-change.md) still left the gap.
- **Tests:** `drains_in_{two,three}_zones_leave_no_gap`, `third_drain_waits_for_a_silent_backup_only_until_its_timeout`.
- **Cost:** the third move waits up to 30 s by default, or 90 s if the backup command has just ended. A backup whose log has expired waits up to 5 s for a silent third replica.
