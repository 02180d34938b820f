# KEYS, DBSIZE and FLUSHALL miss a slot that moves between two nodes' calls

- **Found by:** the project's own records.
- **Symptom:** the slot leaves a node before its call, for a node that has already answered.
- **Cause:** each call is right for its own time, and nothing ties the calls together. Redis Cluster behaves alike.
- **Fix:** each node remembers these calls for 5 s, with its slot map. From cluster version 5, a node whose slots have changed in
  that time asks the others, and refuses a call that would omit or repeat a slot when combined with one of theirs.
- **Rejected:** covering former slots, as SCAN does, would make DBSIZE count twice and FLUSHALL delete writes that follow the new
  owner's acknowledged flush. Refusing every call after a move would fail after each takeover.
- **Cost:** if some client repeats such a command more often than every 5 s, it fails on the nodes of a planned move until 5 s after it.
- **Still open:** calls that are further apart. To a node, the last call of an old round and the first of a new one are the same request,
  so without a time limit it would have to refuse for ever. Independent testing also showed that the calls of a node that is down are unknown,
  and that only the node which a client omits could refuse: redis-py drops a crashed node from its targets, and reports success.
- **Tests:** `call_is_refused_if_a_slot_has_moved_since_another_node_answered_it`;
  `keys_on_each_node_covers_a_slot_that_moves_between_the_calls` and `repeated_dbsize_succeeds_after_a_planned_move` are expected failures.
