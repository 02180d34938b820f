# The import copied a Redis replica that differed from its primary

- **Found by** independent testing of the operator's tools (model-run).
- **Cause.** With `min-replicas-to-write`, the importer follows a replica. A lagging replica of Redis 8.8 can ignore an HPERSIST
  for good, and `--verify` read the same replica.
- **Fix.** `--verify`, and the snapshot for keys that are copied again, read the primary with `REPLCONF rdb-only`, which it does not count as a replica.
- **Open.** The copy itself still has the replica's data. Following the primary would let it acknowledge writes that no real replica has.
- **Test.** `import::source_failures::verification_finds_a_difference_that_the_import_took_from_a_replica`.
