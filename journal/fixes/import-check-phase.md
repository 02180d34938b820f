# The check ended at a disconnection, ignored signals and passed an orphaned key

- **Found by:** independent testing of migration (model-run).
- **Cause:** It lacked the handling that the copy has.
- **Fix:** It has the same.
- **Test:** `check_survives_a_disconnection_and_handles_sigterm`.
- **Cost:** not measured.
