# A backup trusted a rolled-back replica

- **Found by:** independent testing of earlier defects (model-run).
- **How it showed:** with one replica lagging, one rolled back and one slow, it had `old` while the cluster had `new`.
- **Cause:** any two log ends counted as a quorum. SCAN of another node's slots, export and the import's LSN file did the same.
- **Fix:** `ProbeLogs` returns what a promise would, and all of them apply the claim's rule, `Trust::has_quorum`. After restarts they can wait for the third replica.
- **Test:** `backup_needs_the_third_replica_after_a_rollback`, `log_end_needs_a_trusted_quorum_and_includes_witnessed_records`.
