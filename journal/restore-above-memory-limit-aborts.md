# A restore of a collection above the memory limit can fail

- **Found by:** independent testing of the operator's tools (model-run), and again by CI.
- **Symptom:** the restore exits with status 1 after 60 s: "WATCH aborted the transaction".
- **Attempt:** serving members of such a key without loading it made the test pass 30 of 30 runs. After 731b1130 limited their concurrent
  fetches, it failed in CI, and five of six further runs took over 30 s.
- **Cause:** not traced. The suspicion is that the watched keys are evicted while the transaction fetches its members.
- **Still open.** 731b1130 stays: without it, HMGET of such a key is refused, which the last release served. That release has this bug too.
- **Test:** `restores_a_hash_above_the_memory_limit`, marked as a known failure for this symptom only.
