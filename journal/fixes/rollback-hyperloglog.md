# A rollback corrupted HyperLogLogs, or left a stale count

- **Found by:** independent testing of migration (model-run).
- **Cause:** Byte ranges were applied to another encoding or cache.
- **Fix:** A sparse sketch is written whole, and a change of a dense one invalidates its count.
- **Test:** `rollback_keeps_hyperloglogs_with_another_encoding_or_a_cached_count`.
- **Cost:** not measured.
