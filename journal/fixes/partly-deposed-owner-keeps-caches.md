# An owner that had lost some of its slots notified no client

- **Found by** independent testing of the core (model-run).
- **Symptom.** Cut off from the controllers and one replica set, a node left caches stale and BLPOP blocked, and answered PING.
- **Cause.** It closed its connections only if no slot had a lease.
- **Fix.** Without a controller, a range that lacks its lease counts as lost for watches, blocked commands, caches and sharded subscriptions.
- **Test.** `stale_map::owner_without_controllers_notifies_the_clients_of_slots_that_lack_a_lease`.
