# SORT and set operations exceeded the memory limit

- **Found by:** the project's own records.
- **Symptom:** `SORT_RO list LIMIT 0 1` of six million short elements took a node with 64 MiB beyond its documented resident size.
- **Cause:** every element was copied and indexed before LIMIT applied, at about 80 bytes each.
- **Fix:** without a BY pattern, elements beyond the limit are discarded while the key is read. Large SORTs and set operations also
  reserve their memory from a node-wide budget, and fail once their elements exceed it plus the free memory. The handlers count them,
  because an estimate would refuse a union of many sets that have the same members.
- **Tests:** `sort_with_a_small_limit_stays_within_the_memory_limit`, `intermediate_results_stay_within_the_memory_limit`,
  `set_operation_whose_result_exceeds_the_memory_undoes_its_transaction`.
- **Cost:** large ones wait for each other, and on a full node those of millions of elements fail.
- **Still open:** only the memory for each element is counted, and not the copies of long values.
