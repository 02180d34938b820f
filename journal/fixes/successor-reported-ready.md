# Successors were reported ready without holding a large key

- **Found by** independent testing of a studio's pilot (model-run).
- **Symptom.** `tercet_compute_cold_large_keys` was 0, although a sorted set exceeded its successor's budget.
- **Cause.** It counted only the keys that were loading.
- **Fix.** It also counts those that do not fit, which `tercet_compute_excess_large_keys` shows separately.
- **Test.** `cold_slots::large_key_beyond_the_budget_of_its_successor_counts_as_cold`.
