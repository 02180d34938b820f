# `redis-cli --bigkeys` failed after a move

- **Found by** independent testing of operations (model-run).
- **Cause.** SCAN lists the keys of slots that left the node in the last 10 minutes, so that a scan of each node in turn misses none.
  `redis-cli` then sends TYPE for them, and exits on MOVED.
- **Fix.** For 5 s after a SCAN, a client without a library name has its reads of the node's former slots forwarded. Writes and later reads
  still get MOVED, so a pooled cluster client learns the map. Listing fewer keys was rejected: a missed key is worse than an error.
- **Cost.** For those 10 minutes, both nodes' reports include the moved keys.
- **Tests.** `keyspace::node_describes_every_key_that_its_scan_lists`, `tools::valkey_cli_reports_keys_after_their_slot_has_moved`.
