# A shard subscription made node-redis fail other commands in a drain

- **Found by** independent testing of clients (model-run).
- **Symptom.** Plain INCRs failed with "Disconnects client".
- **Cause.** On `sunsubscribe` it reloads the map, and destroys the connection to a node without slots.
- **Fix.** Its subscriptions stay on a feed. It moves them on SMIGRATED, for which it waits for the commands in flight.
- **Test.** `shard_feeds::node_redis_keeps_its_subscription_until_it_is_sent_the_move`.
