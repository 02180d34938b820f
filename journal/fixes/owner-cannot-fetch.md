# An owner that could not fetch kept its slots

- **Found by:** independent testing of an earlier fix (model-run).
- **Symptom:** all links of one compute node dropped packets over 1,400 bytes. No read of an evicted 4 KB value succeeded for the 50 s observed, and the status was `healthy`.
- **Cause:** only stalled commits were reported, and its clients made no large write.
- **Fix:** after a failed fetch or load of its own slots, a node sends an echo of 10 KB to its storage nodes, and repeats those that fail every second.
  Slots of which two replicas fail it are reported as stalled, and move after 3 s. The gap was then 6.8 to 7.4 s.
- **Rejected:** reporting the failed fetches themselves, since they also fail on slow disks, where a takeover makes more slots cold. Padding
  the lease renewals, since a fault of all links would then stop small requests too.
- **Regression:** all three had to fail it, even once a fetch [needed two replicas](../storage-differing-replica.md). Rereading that change found it.
- **Tests:** `replaces_owner_that_cannot_fetch_evicted_values`, `replaces_owner_that_can_fetch_from_only_one_replica`.
- **Cost:** a new read operation in cluster version 5, and one connection attempt per second to a storage node that has failed the echo.
