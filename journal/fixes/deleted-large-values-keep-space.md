# The space of deleted large values was not freed

- **Found by:** independent testing (model-run).
- **Symptom:** 900 new keys of 1 MB were written and deleted. Minutes later the runs still took 888 MB.
- **Cause:** a sample during the load found the keys live, and lowered the slot's estimate of garbage by their size. Their deletion did not raise the uncorrected estimate, which had counted them already.
- **Fix:** the estimate is at least the size of the large keys that have been superseded since the sample.
- **Test:** `large_keys_that_a_sample_found_live_are_reclaimed_once_deleted`.
- **Cost:** the checkpoints that free this space.
