# Drains silenced redis-py's sharded subscriptions

- **Found by** independent testing of clients (model-run).
- **Symptom.** After two drains, 44 of 90 channels received nothing for over 16 s.
- **Cause.** On SMIGRATED, redis-py reconnects and repeats each SSUBSCRIBE on the former owner. It reads one MOVED per second, and applies outdated ones to its map.
- **Fix.** It may subscribe on a drained node. Versions 5 and 6, which name all channels in one command, may on any.
- **Regression.** Accepting version 8 on any node gave it duplicate messages after a restart. It also kept its subscribers in a partitioned zone,
  which they now leave (6 of 6 runs).
- **Test.** `shard_feeds::redis_py_may_subscribe_again_by_its_old_map`, `redis_py_8_may_subscribe_by_its_old_map_only_on_a_drained_node`.
