# A corrupt slot was not repaired under continuous writes

Found by independent testing of the core (model-run), with peers whose syncs took 10 ms longer. The slot was still corrupt after 45 s.

**Cause.** The snapshot must include all that the damaged replica has acknowledged. Its newest record was never committed yet, so the peer answered `Behind`, and the next attempt asked for a newer one.

**Fix.** A peer that follows the owner waits up to 1 s for that commit.

**Test.** `snapshot_for_a_repair_waits_for_the_commit_of_the_newest_record`.
