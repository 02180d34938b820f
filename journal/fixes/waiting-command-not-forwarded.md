# A command that waited for its slot got MOVED instead of being forwarded

- **Found by** independent testing of clients (model-run).
- **Symptom.** With two connections on one slot, a Jedis pipeline got MOVED in the first drain.
- **Cause.** The route was chosen once, before the wait.
- **Fix.** A command or transaction that ends in MOVED before it has executed anything is dispatched again, once.
- **Tests.** `pipeline_end::requests_that_wait_for_their_slot_when_it_leaves_are_forwarded`.
