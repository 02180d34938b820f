# A read after a BCAST invalidation returned the old value

- **Found by:** independent testing of clients (model-run).
- **Symptom:** a cache that reads through other connections stayed stale.
- **Cause:** the invalidation precedes the commit, and those connections read the committed view.
- **Fix:** all connections read the latest view while the node has a BCAST client.
- **Test:** `read_on_another_connection_after_a_broadcast_sees_the_write`.
- **Cost:** on such a node, reads wait for their slot's uncommitted writes. Not measured.
