# Drains silenced redis-py's sharded subscriptions

- **Found by** independent testing of clients (model-run).
- **Symptom.** After two drains, 44 of 90 channels received nothing for over 16 s.
- **Cause.** On SMIGRATED, redis-py reconnects and repeats each SSUBSCRIBE on the former owner. It reads one MOVED per second, and applies outdated ones to its map.
- **Fix.** It may subscribe on any node, like go-redis, Jedis and Lettuce.
- **Test.** `shard_feeds::redis_py_may_subscribe_again_by_its_old_map`.
