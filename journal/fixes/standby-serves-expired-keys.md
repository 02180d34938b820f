# A standby and a demoted cluster served expired keys

- **Found by:** independent testing (model-run).
- **Symptom:** GET returned a lock long after its deadline, with a PTTL of 0.
- **Cause:** every role that refuses writes stopped the clock.
- **Fix:** a demoted cluster expires keys as usual. On a standby, clients' reads use the actual time, and what they expire is rolled back instead of logged, since a renewal may be on its way. DBSIZE still waits for the deletion, as in Redis.
- **Test:** `expired_keys_are_absent_in_a_lagging_standby_and_in_a_demoted_cluster` in `changes/standby.rs`.
- **Cost:** each read of such a key expires and restores it. Speed was not measured.
