# SORT, GEOSEARCHSTORE and Valkey's commands on expired fields gave other values

- **Found by:** independent testing of migration (model-run).
- **Cause:** Their replay depends on ties, other slots or the clock.
- **Fix:** The cut-over copies their keys again.
- **Test:** `cut_over_copies_results_of_ties_and_expired_fields`.
- **Cost:** not measured.
