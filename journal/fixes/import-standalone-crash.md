# An import did not follow a standalone source's failover after a crash

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** it failed after 60 s, although a replica had been promoted.
- **Cause:** only the old primary could name its successor.
- **Fix:** if the primary does not answer, the importer asks the replicas of its last answer, and follows the only one that is now a primary with its history. A replica that was detached earlier is never followed. The cut-over is refused while the former primary answers as a primary.
- **Test:** `follows_the_promoted_replica_of_a_standalone_primary_that_does_not_answer`.
