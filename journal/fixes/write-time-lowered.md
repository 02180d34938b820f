# A write could hide another key's later write from the check for abandoned writes

- **Found by:** reading the code (model-run). It was not reproduced on a cluster, since the hash has a random seed and 32,768 entries.
- **Symptom:** a write of a reset connection could overwrite a newer one, instead of being discarded.
- **Cause:** keys with equal hashes share the time of their last write. Each write stored the start of its execution, which for a long script
  in another slot precedes the time that it replaced.
- **Fix:** the entry keeps the maximum.
- **Test:** `earlier_write_of_a_colliding_key_does_not_hide_a_write`.
- **Cost:** an atomic update instead of a store for each written key, unmeasured.
