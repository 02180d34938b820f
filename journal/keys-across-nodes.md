# KEYS, DBSIZE and FLUSHALL miss a slot that moves between two nodes' calls

- **Found by:** the project's own records.
- **Symptom:** the slot leaves a node before its call, for a node that has already answered.
- **Cause:** each call is right for its own time, and nothing ties the calls together. Redis Cluster behaves alike.
- **Fix:** each node remembers these calls for 5 s, with its slot map. From cluster version 5, a node whose slots have changed in
  that time asks the others, and refuses a call that would omit or repeat a slot when combined with one of theirs.
- **Rejected:** covering former slots, as SCAN does, would make DBSIZE count twice and FLUSHALL delete writes that follow the new
  owner's acknowledged flush. Refusing every call after a move would fail after each takeover.
- **Cost:** if some client repeats such a command more often than every 5 s, it fails on the nodes of a planned move until 5 s after it.
- **No complete fix is possible.** Let A answer, a slot move from B to A, and B get the command. If that ends A's round, B must cover the
  slot or refuse. If it starts a round that goes on to A, B must omit the slot or refuse. B sees the same requests in both cases, so only
  a refusal is right for both. Any time limit on it leaves slower rounds wrong, and without one it never ends.
- **Failed and unlisted nodes.** redis-py keeps the replies that it has, drops a node that then fails, and reports success. Those replies were right
  when they were sent, and no later request arrives that could be refused. Probing the other nodes before each reply would only shorten that
  window to the length of a round, at the cost of a connection per call. A node that is missing from the client's list gets no request at all.
- **Tests:** `call_is_refused_if_a_slot_has_moved_since_another_node_answered_it`;
  `keys_on_each_node_covers_a_slot_that_moves_between_the_calls` and `repeated_dbsize_succeeds_after_a_planned_move` are expected failures.
