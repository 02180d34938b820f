# Adding or draining storage nodes did not end DISKFULL

- **Found by:** independent testing of storage and of the controllers (model-run).
- **How it showed:** an added node got no slots, and drains in two zones deadlocked.
- **Cause:** balancing omitted full nodes as donors too. A lagging full replica blocked another zone's switch, which blocked its own replacement.
- **Fix:** full nodes donate. A replica that cannot vote is moved first, and other changes give way to its drain after 10 s.
- **Test:** `full_nodes_give_slots_to_added_nodes_although_one_lags`, `drain_gives_way_to_drain_of_replica_that_cannot_vote`.
- **Cost:** Not measured.
