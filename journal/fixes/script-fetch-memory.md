# The keys that a script fetched exhausted memory

Found by independent testing of residency (model-run). One script could read far more than `--max-memory` of evicted keys, all of which stayed in memory.

**Cause.** The evictor cannot take the lock of a slot that runs a script.

**Fix.** Above the limit, the execution evicts as much of its slot as it has fetched. Keys that it has changed cannot be evicted, so at 120% and 64 MiB of those it is undone with `OOM`.

**Test.** `keys_that_a_script_fetches_are_evicted_while_it_runs`
