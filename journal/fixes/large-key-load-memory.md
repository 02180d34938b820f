# Loads of large keys ignored `--max-memory`

Found by independent testing of residency (model-run). A handoff's target reached 939 MB with a limit of 100 MB, and refused its own writes. In another run, 912 HGETs of evicted hashes took a node with a limit of 300 MB to 892 MB.

**Cause.** Each key's member ranges were queued behind the first reads of all other keys, so every key passed the memory check before any was counted.

**Fix.** Started keys finish first. Each reserves its estimate until it is installed, and a background load that does not fit is skipped. Demanded keys wait for a budget of a quarter of the limit, from which the largest is exempt so that it does not delay the others. The target now peaks at 193 MB.

**Test.** `handoff_loads_only_the_large_keys_that_fit`, `demanded_keys_are_built_within_their_budget`

A single key above the limit has [its own entry](../oversized-key.md).
