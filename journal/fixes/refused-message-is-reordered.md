# A short outage reordered a connection's messages

- **Found by:** independent review (model-run) of [the fix that caused it](stale-metadata-without-controllers.md).
- **Symptom:** after two zones had paused for 1.2 s, about 105 of ioredis's 400 messages arrived late, without an error.
- **Cause:** an unconfirmed PUBLISH got CLUSTERDOWN after 1 s, and ioredis repeated it after later ones had succeeded.
- **Fix:** it waits 1.5 s, and then gets ERR if its library retries out of order. ERR for all kept redis-py in a partitioned zone.
- **Failed attempt:** waiting 3 s. The node closed the connection first, and ioredis again repeated the messages out of order.
- **Test:** `unconfirmed_message_waits_and_gets_no_retryable_error`.
- **Second attempt:** independent review (model-run) showed that CLUSTERDOWN for all other libraries reordered the messages of ioredis 5.4, which sends no name,
  and the writes of a script without declared keys. ERR for both [kept them in a partitioned zone](keyless-client-stays-in-partition.md).
  Test: `login_that_a_deposed_node_could_not_confirm_is_restricted_and_then_closed`.
