# The import copied a Redis replica that differed from its primary

- **Found by** independent testing of the operator's tools (model-run).
- **Cause.** With `min-replicas-to-write`, the importer follows a replica. A lagging replica of Redis 8.8 can ignore an HPERSIST
  for good, and `--verify` read the same replica.
- **Fix.** `--verify`, and the snapshot for keys that are copied again, read the primary with `REPLCONF rdb-only`, which it does not count as a replica.
  So does the copy. A replica relays its primary's stream byte for byte, so the importer joins that stream at its current offset without a snapshot,
  then takes the primary's, and skips the stream up to that snapshot's offset.
- **Rejected.** Following the primary lets it acknowledge writes that no real replica has. Comparing all keys in the cut-over stops writes for as long as a copy takes.
- **Cost.** The primary forks once.
- **Test.** `import_through_a_differing_replica_has_the_keys_of_the_primary`.
