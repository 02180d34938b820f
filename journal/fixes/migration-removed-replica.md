# The removal of a Redis replica blocked the cut-over

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** after `redis-cli --cluster del-node`, an import refused every cut-over, and a live export failed, because "the slots are changing".
- **Cause:** the reset node is a primary without slots, and had the shard's highest epoch.
- **Fix:** only nodes with slots count as primaries.
- **Test:** `removed_replica_does_not_prevent_a_cut_over`.
