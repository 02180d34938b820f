# Added storage nodes gave a stopped or slow reader a gap

- **Found by:** independent testing (model-run).
- **How it showed:** one node was added in each zone while a feed paused for 15 s. It lost 1,000 of 2,000 changes. So did a backup that had been stopped for 90 s.
- **Cause:** new replicas start from snapshots. The planner kept a slot's last old replica only for a running backup, and never read the named positions.
- **Fix:** it keeps that replica until each named reader has advanced three times. [The design](../reader-retention.md) has the limits and the alternatives.
- **Tests:** `added_storage_nodes_leave_a_stopped_feed_no_gap`, `third_drain_waits_for_a_named_reader_through_a_leader_change_and_a_pause`, `third_drain_does_not_wait_for_a_reader_whose_log_is_gone`.
- **Cost:** a stopped reader delays that move until its log is gone, for a day at most. After a change of the controller leader it delays every planned move of a replica.
