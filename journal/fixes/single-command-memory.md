# One small request allocated gigabytes

- **Found by:** independent testing of commands (model-run).
- **Symptom:** SORT_RO took 9.6 GB, RESTORE over 4 GiB and COPY 8.3 GB, with a limit of 256 MB.
- **Cause:** SORT charged 1 byte for a copy of 24, the expansions of LZF and of shared stream names multiplied, and
  effects were encoded whole before their length was checked.
- **Fix:** SORT charges the overhead, RESTORE has one budget of 1 GiB, and encoding stops at the record's limit.
- **Test:** `sort_counts_the_memory_of_empty_copies`, `limits_the_expansion_of_shared_field_names`,
  `copy_stops_encoding_at_the_limit_of_the_effects`.
