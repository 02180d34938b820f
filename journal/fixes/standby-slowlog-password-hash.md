# A standby's SLOWLOG had password hashes

- **Found by:** independent testing (model-run).
- **Symptom:** SLOWLOG and COMMANDLOG showed the start of the copied users, with an unsalted hash.
- **Cause:** the value of STANDBY METADATA was not redacted.
- **Fix:** it is redacted.
- **Test:** `changes/standby_access.rs`.
- **Cost:** none.
