# An idle successor reloaded one key forever

Found by independent testing of residency (model-run). It loaded 373 MB in 20 s without any command.

**Cause.** A key was admitted by storage's estimate, and dropped by its larger size in memory.

**Fix.** The scheduler remembers the ratio of the two for each listed key, and selects keys by it.

**Test.** `successor_does_not_reload_a_key_that_exceeds_its_budget`
