# A backlog took a standby node beyond its memory

- **Found by:** independent testing (model-run).
- **Symptom:** catching up on 10,000 hashes of 100 kB in one slot took over 1,100 MB with `--total-memory 600MB`.
- **Cause:** a call was bounded by the size of its effects, and needs all of its keys in memory at once.
- **Fix:** a call merges records up to 8 keys. The same case peaks at 298 MB.
- **Test:** `backlog_is_applied_a_few_keys_at_a_time` in `changes/standby_values.rs`.
- **Cost:** more calls for a busy slot. Their cost was not measured.
