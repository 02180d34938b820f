# The drain of a node whose reads hang never ended

- **Found by:** independent testing (model-run).
- **Symptom:** the drain stopped with 2,048 slots left, although two healthy replicas had them.
- **Cause:** hung streams kept all of the node's snapshot permits. A request that awaited one was exempt from every timeout at the learner.
- **Fix:** the learner ends such a request after 10 s, and asks the next peer. That also covers permits that a paused learner holds.
- **Test:** `drain_completes_although_one_source_starts_no_snapshot`.
- **Cost:** at a busy source, a request can lose its position in the queue. The source stays busy meanwhile.
