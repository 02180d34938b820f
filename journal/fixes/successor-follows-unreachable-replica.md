# A successor followed a replica that the owner could not reach

- **Found by:** independent testing (model-run), as the limit of [an earlier fix](successor-follows-lagging-replica.md).
- **Symptom:** after the owner failed, the claim had to read all records since the link was lost. It took seconds, or lost the table.
- **Cause:** such a replica does not know that it lags, and reports the end of its log.
- **Fix:** the listing that a successor makes every 5 s takes the slots' positions from another replica. If its stream has not delivered them by the next listing, it follows that one for 30 s. The lag is then at most about 10 s.
- **Rejected:** a separate probe, which doubles the requests of an idle node. Reading the lists from the other replica too, which would send 20 MB/s between zones at 2 TB.
- **Test:** `successor_leaves_a_replica_that_lacks_what_another_has_listed`.
- **Cost:** the positions and large keys of followed slots cross zones every 5 s.
