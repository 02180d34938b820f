# A tool whose clock was ahead dropped keys, and `--verify` agreed

- **Found by:** independent testing of migration (model-run).
- **Cause:** It expired keys by its own clock.
- **Fix:** Import and verify use the cluster's time, and export leaves expiry to the target.
- **Test:** `results_do_not_depend_on_the_clock_of_the_tool`.
- **Cost:** not measured.
