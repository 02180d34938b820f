# A former owner reported its slots as empty

- **Found by:** independent testing of recorded defects (model-run).
- **Symptom:** after a pause, SCAN returned a complete, empty result for an acknowledged key.
- **Cause:** slots that were known as empty were skipped without a lease.
- **Fix:** skipping needs the slot's lease and confirmation.
- **Test:** `former_owner_does_not_report_its_slots_as_empty`.
- **Notes:** one check for each range is not enough, because a lease can outlive one slot's part in it.
