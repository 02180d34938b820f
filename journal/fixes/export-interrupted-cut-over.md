# An export that was killed in its cut-over could not resume

- **Found by:** independent testing of migration (model-run).
- **Cause:** Slots without a marker looked foreign.
- **Fix:** The run key records the cut-over and is deleted last.
- **Test:** `resumes_after_a_failure_in_the_deletion_of_the_markers`.
- **Cost:** not measured.
