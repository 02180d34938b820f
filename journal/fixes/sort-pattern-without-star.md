# `SORT` refused a `GET` pattern without `*`

- **Found by:** independent testing (model-run).
- **Symptom:** `SORT {a}list GET {a}name` got an error, where Valkey replies with nulls.
- **Cause:** the check of the slot required a `*`.
- **Fix:** such a pattern must hash to the key's slot, and gives nulls.
- **Test:** `sort_pattern_without_a_star_gives_nulls_in_its_own_slot`.
- **Cost:** none.
