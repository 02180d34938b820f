# A storage outage separated transactions from their WATCH

- **Found by** independent testing of clients (model-run).
- **Symptom.** GLIDE, iovalkey and ioredis without a library name lost an update after an outage of 2.5 s.
- **Cause.** A node without leases closed their connections, and they continued on new ones. Only the name `ioredis` was [exempt](redirect-separates-watch.md).
- **Fix.** Every connection with a watch stays open until that ends.
- **Cost.** Such a connection leaves a partitioned node only after its EXEC or UNWATCH.
- **Test.** `stale_map::storage_outage_closes_a_connection_only_after_its_watch_has_ended`.
