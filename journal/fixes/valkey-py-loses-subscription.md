# A move ended valkey-py's sharded subscriptions

- **Found by** independent testing of clients (model-run).
- **Symptom.** No message arrived after a drain, and no error.
- **Cause.** Like redis-py, it ignores `sunsubscribe`, but the rules for redis-py did not list its name.
- **Fix.** It gets those of redis-py 5, for subscriptions and for messages behind a refused write.
- **Test.** `shard_feeds::subscription_of_valkey_py_survives_a_handoff`.
