# With one slow zone, large values delayed other slots' writes

- **Found by:** independent testing (model-run).
- **Symptom:** beside 7 MB/s of 500 KB values, another slot's write p99 was 200 ms while a third zone was 40 ms slower.
- **Cause:** the wait for a lagging replica, which is meant for imports, applied to every write of the replica set.
- **Fix:** only clients that declare a [bulk load](../../docs/storage.md#bulk-loads) wait. The same script then measured a p99 of 5 ms, on busy cores.
- **Tests:** `other_writes_never_wait_for_the_slowest_replica`, `lagging_replica_delays_only_bulk_loads`. No test had asserted the write p99 in a slow zone's first 20 s.
  `zone_that_becomes_40_ms_slower_keeps_write_p99_within_5_ms` and `zone_whose_disks_stall_keeps_write_p99_within_5_ms` now do, in simulated time and with small values.
- **Cost:** other heavy writers can outrun the third replica, which then catches up.
