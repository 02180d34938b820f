# Metadata changes were dated 3 s early

- **Found by:** independent testing of the fixes to backup (model-run).
- **How it showed:** `--time` applied a FUNCTION FLUSH of 2 s later.
- **Cause:** readings from before the wait for a silent node were taken for the present time.
- **Fix:** each reading is a range that advances with the monotonic clock, and nodes that are down are not awaited.
- **Test:** `one_wrong_clock_is_outvoted` covers the ranges; the delay has no test.
