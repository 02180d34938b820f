# PUBSUB counted each subscription twice

- **Found by** independent testing of clients (model-run).
- **Cause.** GLIDE and redis-rb add up the answers of primaries and replicas, and both ports of a node reported all its subscribers.
- **Fix.** Each port reports its own.
- **Cost.** NUMSUB and NUMPAT take time in proportion to the subscribers.
- **Test.** `replica_endpoint::each_subscription_is_reported_on_one_port`.
