# ioredis 6 lost its shard subscriptions after a pause

- **Found by** independent testing of clients (model-run).
- **Symptom.** Up to 4 of 6 subscribers received nothing after their owner had been paused for 3 s.
- **Cause.** `sunsubscribe` was sent when storage reported the fence. The client reloaded an unchanged map, and did nothing.
- **Fix.** Subscriptions end when the map names another owner, or when the node has no controller.
- **Tests.** `stale_map::subscription_ends_only_when_the_map_names_another_owner`.
