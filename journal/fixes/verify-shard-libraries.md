# `--verify` missed a library that one shard lacked

- **Found by:** independent testing of migration (model-run).
- **Cause:** It compared the union.
- **Fix:** It compares each shard.
- **Test:** `refuses_late_changes_and_a_disconnected_replica`.
- **Cost:** not measured.
