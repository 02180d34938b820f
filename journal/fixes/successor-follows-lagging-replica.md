# A follower took a lagging replica's log for the whole log

- **Found by:** independent testing (model-run).
- **Symptom:** after a silent zone returned, its nodes accepted their slots with tables that were a minute old. The claims timed out or served cold, with gaps of up to 13 s.
- **Cause:** a node follows the replica in its own zone, which answered `LogEnd` whatever it lacked. The claimant then waited up to 3 s for the records, but the controller only 2 s for the claim.
- **Fix:** a returning node [follows another zone](../warm-returns.md). A replica now also fails a followed slot as soon as it knows of a gap, so that any follower turns to the next one.
  A claimant reports that it is catching up, and then gets 4 s.
- **Rejected:** a shorter wait at the claimant, which would drop tables that are about to be current. Failing the slots that have no attached owner, which would stop the log's readers while no compute node runs.
- **Limit:** a replica that only its owner cannot reach does not know of its gap. [Its successors detect that](successor-follows-unreachable-replica.md).
- **Tests:** `lagging_replica_does_not_report_the_end_of_a_log_to_a_follower`, `claim_that_waits_for_its_followed_table_gets_four_seconds`, `return_waits_for_the_end_of_the_log_at_a_replica_in_another_zone`.
- **Cost:** followers read across zones while their replica catches up, and for up to 30 s more. One field in the compute report.
