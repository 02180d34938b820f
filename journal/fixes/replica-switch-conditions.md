# Replica switches ignored the links that they need

- **Found by:** independent testing of the controllers (model-run).
- **How it showed:** with one failed link or slow disk, a switch stopped 2,048 slots again and again. A drain also replaced a working replica by a node that no owner reached.
- **Cause:** a switch needed only a ready learner and an owner with some quorum.
- **Fix:** the owner must renew with both retained replicas and the learner. A failed switch has a growing delay.
- **Test:** `switch_waits_until_owner_reaches_retained_replicas_and_learner`, `failed_switch_is_repeated_with_growing_delays`.
- **Cost:** the change waits until the link is repaired.
