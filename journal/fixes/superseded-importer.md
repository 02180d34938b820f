# A resumed importer deleted acknowledged writes

- **Found by:** independent testing of migration (model-run).
- **Cause:** The guard key aborted only attempts in flight.
- **Fix:** The guard holds the run ID for the whole run. Transactions and changes of metadata check it, and the clock is released by compare-and-swap.
- **Test:** `resumed_importer_does_not_change_the_live_cluster`.
- **Cost:** not measured.
