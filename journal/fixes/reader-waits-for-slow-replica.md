# One replica with slow reads stalled every log reader

- **Found by:** independent testing (model-run).
- **How it showed:** with 50 ms for each read of one disk and a backlog of 240 MB, a feed, a backup and a standby got none of 600 new writes in 75 s, and logged nothing.
- **Cause:** a round waits for all requests of an attempt, and the node's progress responses renewed the only timeout.
- **Fix:** a read of the log ends, with a warning, once it has waited for its node for 4 s in total. The reader keeps the records so far, and prefers other replicas for five minutes. The timeout doubles within the round, so a backlog that takes long everywhere still ends. A round without progress warns every 10 s.
- **Rejected:** ending a request on `is_disk_slow`, which misses a slow link and a disk with reads of 40 ms.
- **Test:** `slow_replica_is_left_for_another`.
- **Cost:** a long catch-up starts its requests again after 4, 12, 28 and 60 s. If only the slow replica has a record, the other slots wait for up to the current timeout.
