# One restored disk could keep every storage node from starting

- **Found by:** the simulator, once all of its slots took part in replica changes.
- **Symptom:** slots left a node and returned, and its disk was then restored from a copy between the two. The leader had not stored a later mark. The node reported that the controllers had lost changes,
  so each starting storage node waited for `tercet recover-replicas`.
- **Cause:** a departure marker on a member's disk counted as proof that the topology was older than the disk.
- **Fix:** if the topology [records a return](learner-votes-in-restored-topology.md) since that departure, the disk is the older one. Those slots are stale, and are rebuilt.
- **Test:** `disk_from_before_the_return_is_rebuilt_although_no_mark_shows_its_rollback`.
- **Cost:** none.
