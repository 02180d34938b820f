# DBSIZE locked a slot for 40 s

- **Found by:** independent testing of residency (model-run).
- **Symptom:** after blind writes to 100,000 evicted keys, the slot's writes waited for DBSIZE.
- **Cause:** it verified one fingerprint for each round trip, and kept the lock for the whole backlog.
- **Fix:** it reads 16 ranges at once, and keeps the lock for at most 50 ms at a time.
- **Test:** `dbsize_lets_writes_continue_while_it_verifies_fingerprints`.
