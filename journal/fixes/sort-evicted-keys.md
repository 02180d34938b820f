# SORT over evicted keys took quadratic time under its slot's lock

- **Found by:** independent testing of commands and of residency (model-run).
- **Symptom:** 20,000 evicted weights took 33 to 44 s.
- **Cause:** the handler stopped at the first missing key, and started again after each fetch.
- **Fix:** one pass collects every missing key. They are fetched 256 at a time, until a handoff or the memory limit ends
  that.
- **Test:** `sort_fetches_the_keys_of_its_pattern_together`.
- **Notes:** fetching without the lock would never finish if the keys are evicted as fast as they arrive.
