# A claim with a fast clock ended a slot's replay

- **Found by:** independent testing of recorded histories (model-run).
- **How it showed:** `--time` omitted all 1,000 later writes, which had correct times.
- **Cause:** the replay stopped at the first record after the time, even an `EpochStart`.
- **Fix:** records without effects are not compared, which also repairs existing backups.
- **Test:** `replays_a_gap_free_prefix_after_the_completed_snapshot`.
