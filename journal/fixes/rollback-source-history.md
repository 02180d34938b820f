# A rollback lacked writes after the old cluster had failed over

- **Found by:** independent testing of migration (model-run).
- **Cause:** The LSN file did not identify the state of the source.
- **Fix:** It records each shard's replication ID and offset.
- **Test:** `rollback_refuses_a_target_with_another_history`.
- **Cost:** not measured.
