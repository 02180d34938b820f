# A cache reloaded the old value from a read replica

- **Found by:** independent testing (model-run).
- **Symptom:** after a BCAST invalidation from the owner, 155 of 300 reloads at a replica returned the old value, and no second invalidation came.
- **Cause:** the owner announces a write when it executes. Its own reads then wait for the commit, but the read index was still the commit LSN.
- **Fix:** while the owner has a BCAST client, it gives no read index for a slot with uncommitted records, so the replica forwards the read.
- **Test:** `follower_returns_no_value_that_a_broadcast_has_invalidated`.
- **Cost:** with BCAST, reads of a slot that is being written leave their zone.
