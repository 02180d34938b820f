# Claims that never completed raised no alert

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** with a rebooted replica and a zone down, no slot was served, but `TercetSlotsUnavailable` did not fire.
- **Cause:** `claiming` counted as an activity, however often the claim had failed.
- **Fix:** from the second claim in a row, the slots count as `without_owner`.
- **Test:** `status_counts_slots_whose_claims_keep_failing_as_unavailable`.
- **Cost:** none.
