# Redis refused a whole file

- **Found by:** independent testing of migration (model-run).
- **Cause:** A distant field deadline, or a library that uses `server`.
- **Fix:** The deadline is limited, and the library is an error.
- **Test:** `file_for_redis_has_nothing_that_redis_refuses`.
- **Cost:** not measured.
