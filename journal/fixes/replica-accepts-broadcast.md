# A read replica accepted BCAST and sent no invalidation

- **Found by:** independent testing (model-run).
- **Symptom:** `CLIENT TRACKING ON BCAST` got OK on a follower's port, and the cache stayed stale.
- **Cause:** only an owner sends invalidations.
- **Fix:** that port refuses BCAST. Invalidating from the follower was rejected: it applies a slot's records late, or only when a read needs them, so an idle cache would still be stale.
- **Test:** `follower_refuses_broadcast_tracking`.
- **Cost:** a library that enables BCAST on every connection cannot use read replicas.
