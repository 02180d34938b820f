# The end of a primary's snapshot was lost to a connection reset

- **Found by:** a stress run, and independent testing, of the import through a replica (model-run).
- **How it showed:** with `min-replicas-to-write`, `import --verify` sometimes failed with status 1. Once the copy used the primary's snapshot too, an import with a full queue failed.
- **Cause:** after `REPLCONF rdb-only` the primary closes the connection at the snapshot's end. The next heartbeat failed before a slow reader had the rest.
- **Fix:** a connection for a snapshot sends no heartbeats.
- **Test:** `slow_reader_gets_the_whole_snapshot_of_a_primary_that_counts_replicas`.
