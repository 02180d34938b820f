# SORT with a small LIMIT exceeded the memory limit

- **Found by:** the project's own records.
- **Symptom:** `SORT_RO list LIMIT 0 1` of six million short elements took a node with 64 MiB beyond its documented resident size.
- **Cause:** every element was copied and indexed before LIMIT applied, at about 80 bytes each.
- **Fix:** without a BY pattern, elements beyond the limit are discarded while the key is read.
- **Tests:** `sort_with_a_small_limit_stays_within_the_memory_limit`, `sort_with_a_limit_returns_a_range_of_the_whole_result`.
- **Failed attempt:** SORT and the set operations reserved a node-wide budget, and failed above it plus the free memory. Independent testing
  found that a 1 GB node full of evictable keys then always refused a 96 MB sorted set, and that the wait for the budget locked another
  slot for 7 s. It was undone. A fix must evict for the command first, without the slot's lock.
- **Second fix:** SORT keeps its elements, weights and results in single buffers, and needs 20 bytes beside each element.
  Test: `sort_takes_little_memory_for_each_element`.
- **Rejected:** counting that memory while the command runs. Eviction is slower than the allocation, so it would not lower the peak, and would
  discard the working set and refuse other slots' writes.
- **Still open:** other SORTs and ZUNION need memory in proportion to their input.
  `intermediate_results_stay_within_the_memory_limit` is an expected failure.
