# A partition during a handoff kept caches stale

- **Found by** independent testing of fault histories (model-run).
- **Symptom.** 15 s after the new owner's write there was no invalidation, PING succeeded, and BLPOP still waited.
- **Cause.** A held slot kept its observers until the node learned of the new owner.
- **Fix.** A slot that has been held for 1 s counts as lost for watches, blocked commands and caches.
- **Tests.** `stale_map::partition_during_a_handoff_invalidates_caches`.
