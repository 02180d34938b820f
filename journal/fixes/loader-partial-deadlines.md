# An interrupted restore left part of a key without its TTL

- **Found by:** independent testing of backups (model-run).
- **Cause:** Deadlines followed the last part.
- **Fix:** They are in each part's transaction.
- **Test:** `each_batch_of_a_large_key_has_its_deadlines`.
- **Cost:** not measured.
