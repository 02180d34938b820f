# SMIGRATED reordered a pipeline of redis-py

- **Found by** independent testing of clients (model-run).
- **Symptom.** After a drain and another node's crash, redis-py 8.2 applied a pipeline's first SET last, and reported success.
- **Cause.** It routes the first command, takes that node's connection, and there reads the takeover's push. It reloads its map, so the
  later commands go to the new owner, while the first is redirected.
- **Fix.** redis-py gets no push for a takeover, except on connections with shard channels. Forwarding would not help, because both parts race on two connections.
- **Cost.** It leaves a silent node only after a timeout, by default of 5 s, as on Valkey. Concurrent callers recovered in 0.4 s before. Twelve sequential clients
  took 5 to 15 s, before and after (one run each).
- **Not fixed.** By reading, another thread's reload of the map can split a pipeline in the same way. No node takes part in that.
- **Test.** `map_reload::takeover_is_not_pushed_to_redis_py`.
