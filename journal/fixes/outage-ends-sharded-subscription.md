# A storage outage ended sharded subscriptions for good

- **Found by:** independent testing (model-run).
- **Symptom:** after an outage of 4 s, 3 of 3 subscribers each of redis-py and ioredis 5 got no more messages.
- **Cause:** a node without leases closes its connections. These libraries then send SSUBSCRIBE once, and it was refused for lack of a lease.
- **Fix:** during the outage, the owner accepts their SSUBSCRIBE without one. If it has been deposed, the subscription ends like an earlier one. The same run then lost none.
- **Rejected:** accepting it from all libraries. The error makes the others leave a partitioned zone.
- **Cost:** such a subscriber in a partitioned zone gets no error, and no messages until the node learns of the takeover.
- **Test:** `sharded_subscription_is_accepted_in_a_storage_outage`.
