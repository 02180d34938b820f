# A planned move made redis-rb 4 and node-redis 4 repeat writes

- **Found by** independent testing of clients (model-run).
- **Symptom.** Part of an acknowledged pipeline of 500 INCR was applied twice.
- **Cause.** The handoff split it into executed commands and MOVED, and both libraries send all of it again.
- **Fix.** They are forwarded like redis-rs. redis-rb sends no name, and is recognized by a first command in lower case without HELLO or INFO.
- **Wrong guess.** node-redis 4 does not send version 4, but 1, that of its inner package.
- **Cost.** Such a connection, also of another unnamed library, waits 50 ms once in each move.
- **Not fixed.** With one Ruby thread per process, two runs had no duplicate. With 12 busy threads, 8 pipelines in three runs had one. Each had a gap of
  161 ms or more, which [counts as its end](../client-retries-beyond-the-server.md).
- **Test.** `pipeline_end::pipelines_of_redis_rb_and_node_redis_4_are_not_redirected_in_part`.
