# A backup could have a write without an earlier one of another slot

- **Found by:** a review of the known issues (model-run), which disputed that a cut needs a clock.
- **How it showed:** with one zone's clocks 800 ms fast and another zone down, a restored backup had gaps among its last 330 to 380 writes.
- **Cause:** the backup ended each slot at a timestamp.
- **Fix:** a single backup, and the last increment of a continuous one, end at the logs' ends during [a pause of the replicas' writes](../backup-common-time.md#a-cut-without-a-clock). It needs cluster version 7.
- **Not fixed:** `--time`, and the end of a continuous backup that was killed. After three failed pauses the command warns, and uses a timestamp.
- **Tests:** `backup_ends_at_one_time_although_the_clocks_of_compute_nodes_differ`, `reader_that_stalls_in_its_pause_delays_writes_only_until_a_timeout`.
- **Cost:** the longest write during a backup took 16 to 19 ms instead of 5 to 17 ms (seven backups each, on loopback, on a busy machine). A command that stalls in its pause delays commits by 0.5 s.
