# A restore of a collection above the memory limit could fail

- **Found by:** independent testing of the operator's tools (model-run), and again by CI.
- **Symptom:** the restore exited with status 1 after 60 s: "WATCH aborted the transaction".
- **Cause:** EXEC failed a watch whose key was not in memory, because it might have expired. The load of the large key evicted the restore's
  watched markers again in each of the three rounds of fetches.
- **Failed attempt:** serving members of such a key without loading it made the test pass 30 of 30 runs. But a part with over 1,024 members
  still needs the load, and the test failed again in CI.
- **Fix:** WATCH records the earliest deadline of its keys and their fields. Any change of a deadline fails the watch, so until that time no key
  can have expired, in memory or not. A partly loaded hash, or a key that is evicted again before WATCH itself runs, has unknown deadlines and is treated as before.
- **Tests:** `eviction_fails_a_watch_only_after_a_deadline`, and `restores_a_hash_above_the_memory_limit`, which accepts no failure again.
  A hash of 70 MB under a limit of 24 MB failed once and took 150 s once. It now took 9 and 8 s, without an abort (development build).
- **Cost:** each part of 2 MiB above the limit still loads the key up to four times, so the time grows with the square of its size.
