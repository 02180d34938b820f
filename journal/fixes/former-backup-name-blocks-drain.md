# After an upgrade, a backup's former reader name blocked drains

- **Found by:** independent testing (model-run).
- **Symptom:** the drain of one storage node waited for a name that no process used, for up to a day.
- **Cause:** the name had changed, and nothing removed the old one. A new leader also took every replica for a new one, so any stopped reader delayed every move.
- **Fix:** a continuous backup removes its former name once the new one is stored. The leader [stores the joins](../reader-retention.md#after-a-change-of-the-leader) for its successor.
- **Test:** `reader_name_of_the_previous_release_is_removed` and `new_leader_delays_only_the_third_drain_for_a_stopped_reader`.
- **Cost:** 8 bytes in the replicated map for each moved range, until all readers have passed the move.
