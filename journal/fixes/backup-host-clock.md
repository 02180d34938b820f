# A wrong clock on the backup host made `--time` omit writes

- **Found by:** independent testing of backup (model-run).
- **How it showed:** with the clock 10 s ahead, a restore had 1,254 of 2,000 keys and exited with 0.
- **Cause:** manifests had the host's times, and records the cluster's. Names, retention and the status trusted the host too.
- **Fix:** `ReadClock` asks the storage nodes. Two zones that agree within 100 ms suffice, and otherwise the median counts. A restore of format 1 reads on until its records pass the time, so it can read more than before.
- **Test:** `times_and_retention_follow_the_cluster_despite_a_wrong_clock`, `snapshots_interrupt_the_restorable_times`.
