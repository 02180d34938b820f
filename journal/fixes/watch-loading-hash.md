# WATCH missed the expiry of a field of a loading hash

- **Found by:** independent testing of residency (model-run).
- **Symptom:** EXEC committed 1 s after the field that the client had read expired.
- **Cause:** `expire_keys` ignored that a key was not resident.
- **Fix:** a watched key that is missing, or partial with a passed field deadline, fails the watch.
- **Test:** `watch_fails_when_a_field_of_a_loading_hash_expires`.
