# More commands on expired hash fields gave other results in an import

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** HPERSIST of several fields from Redis 8.8 made an expired one permanent. After Valkey's HGETDEL a key lost its TTL. HINCRBY on a copied hash ended the import.
- **Cause:** the source skips an expired field without replicating that. These commands were not among those whose keys are copied again, and any error reply was fatal.
- **Fix:** they are now, and an error of a command whose keys will be copied again is ignored.
- **Tests:** `commands_after_a_skipped_expired_field_neither_fail_nor_differ`, `hpersist_of_several_fields_from_redis_is_uncertain`.
- **Cost:** the cut-over copies those hashes. With 200,000 it took 8.8 s instead of 0.3 s.
