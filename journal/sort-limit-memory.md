# SORT with a small LIMIT exceeded the memory limit

- **Found by:** the project's own records.
- **Symptom:** `SORT_RO list LIMIT 0 1` of six million short elements took a node with 64 MiB beyond its documented resident size.
- **Cause:** every element was copied and indexed before LIMIT applied, at about 80 bytes each.
- **Fix:** without a BY pattern, elements beyond the limit are discarded while the key is read.
- **Tests:** `sort_with_a_small_limit_stays_within_the_memory_limit`, `sort_with_a_limit_returns_a_range_of_the_whole_result`.
- **Still open:** other SORTs and ZUNION need memory in proportion to their input. Refusing them would break commands that work today.
  `intermediate_results_stay_within_the_memory_limit` is an expected failure.
