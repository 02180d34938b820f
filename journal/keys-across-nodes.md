# KEYS, DBSIZE and FLUSHALL miss a slot that moves between two nodes' calls

- **Found by:** the project's own records.
- **Symptom:** the slot leaves a node before its call, for a node that has already answered.
- **Cause:** each call is right for its own time, and nothing ties the calls together. Redis Cluster behaves alike.
- **Fix:** none. Covering former slots, as SCAN does, would make DBSIZE count twice and FLUSHALL delete writes that
  follow the new owner's acknowledged flush.
- **Test:** `keys_on_each_node_covers_a_slot_that_moves_between_the_calls`, an expected failure.
