# Lowering `maxmemory` refused writes at once

Found by independent testing of residency (model-run). Writes got `OOM` for 0.8 s, until eviction had reached the new limit.

**Cause.** Any limit far below the usage skipped the wait for eviction, to match Redis.

**Fix.** Only a limit below the size of the keys' fingerprints does, such as the `maxmemory 1` of Redis's tests.

**Test.** `writes_wait_for_eviction_after_maxmemory_is_lowered`
