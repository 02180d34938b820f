# One added node that reached no peer stopped the scale-out of all zones

- **Found by:** independent testing (model-run).
- **Symptom:** the healthy new nodes of two zones had no slot after 60 s, and the status was `healthy`.
- **Cause:** a change that made no progress stayed pending, and no zone is balanced while one is.
- **Fix:** a learner polls its sources, as a member does its peers, and reports when none answers. After 10 s its changes are cancelled, and it is retried with a growing delay. The status names it, and an alert fires.
- **Rejected:** a timeout on the copy's progress. One very large slot also shows none for long, and would then never be copied.
- **Test:** `learner_that_reaches_no_peer_does_not_block_other_zones`.
- **Cost:** two fields in the storage report, with that of the free space.
