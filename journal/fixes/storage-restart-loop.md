# A node in a restart loop was never recorded as down

Found by independent testing (model-run). Two healthy zones could not serve after one of them restarted.

**Cause.** Each start registered, which made the node count as up, before its first WAL write failed.

**Fix.** The node writes the WAL's next page before it registers. Logging a real entry would advance the mark and could hide a rollback.

**Test.** `node_with_unwritable_wal_fails_before_it_registers`.

**Cost.** Not measured.
