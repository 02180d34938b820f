# A client without keyed commands got ERR for a whole partition

- **Found by:** independent review (model-run) of [the fix that caused it](refused-message-is-reordered.md).
- **Symptom:** 10 s into a partition, every PUBLISH of redis-rs, GLIDE and an unnamed redis-py failed, and a third of redis-py's scripts without keys.
- **Cause:** ERR keeps a retry from reordering commands, but makes no client reload its map.
- **Fix:** a script gets CLUSTERDOWN as PUBLISH does, and that now refuses the rest of its pipeline. Libraries that retry out of order
  get MOVED or CLUSTERDOWN after 5 s, if they are seen to await the reply. ioredis and fred leave the node when it closes its connections.
- **Failed attempt:** doing so after 1.5 s, for a request that no other followed within 0.1 s. It reordered the messages of ioredis, and of a
  redis-rs client that published every 0.3 s.
- **Second attempt:** independent review (model-run) showed that MOVED made GLIDE send SCAN and CLIENT KILL to another node. Only PUBLISH now gets it.
- **Tests:** `client_without_keys_is_told_to_leave_a_partitioned_zone`, `login_that_a_deposed_node_could_not_confirm_is_restricted_and_then_closed`.
- **Cost:** with two zones lost for over 5 s, those clients are redirected to failed nodes. A message that is sent before an earlier one has its reply,
  but over 0.8 s after it, can overtake it, as after any redirect.
- **Still open:** a connection that always has several requests in flight. Any error that makes its library reload the map also makes it repeat
  the message after later ones. The end of the first test is an expected failure.
