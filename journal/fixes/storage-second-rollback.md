# A second rollback hid the first

Found by the simulator, in 1 of 20,000 seeds: a claim lost committed records while another zone was down.

**Cause.** A node stored its mark in memory as soon as each slot was verified or recorded as stale. But that record is in the `identity` file, which the mark does not cover. A copy of the disk from just before
it had the same WAL position, so after a second rollback the disk matched the mark, and voted.

**Fix.** A node stores no mark until it has no stale slot either. The model already had that rule.

**Test.** `copy_from_before_the_detection_of_a_rollback_is_not_current`.

**Cost.** If a node restarts during such a rebuild, claims of its already rebuilt slots need all three replicas until an owner has verified them again.
