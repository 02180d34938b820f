# A command waited 2 s for a queued large key

Found by independent testing of residency (model-run). With 40 cold keys of 10 MB, the median pipeline took 2.01 s instead of 0.15 s.

**Cause.** The expected load time ignored the keys ahead in the queue.

**Fix.** After each 150 ms, a command keeps waiting only if all demanded keys can load in that time.

**Rejected.** A fixed timeout of 150 ms would refuse commands whenever one read is slow.

**Test.** `command_does_not_wait_for_a_key_that_is_queued_behind_others`
