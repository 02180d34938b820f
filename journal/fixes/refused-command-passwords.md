# SLOWLOG and MONITOR showed the passwords of refused commands

- **Found by:** independent testing of assumptions (model-run).
- **Symptom:** those of `MIGRATE ... AUTH` and `CONFIG SET masterauth` were visible.
- **Cause:** only supported commands were redacted.
- **Fix:** MIGRATE's credentials and the values of unknown parameters are redacted.
- **Test:** `slow_log_omits_the_passwords_of_refused_commands`.
