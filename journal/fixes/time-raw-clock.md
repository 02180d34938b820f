# TIME returned a wrong clock that expiry had corrected

- **Found by:** independent testing of clocks (model-run).
- **Symptom:** a deadline derived from TIME on a node with a slow clock deleted its key at once.
- **Cause:** TIME read the raw wall clock.
- **Fix:** it applies the correction of expiry.
- **Test:** `time_follows_the_clock_that_expiry_uses`.
