# The status and /ready counted nodes that could not work

- **Found by:** independent testing of the controllers and of a pilot deployment (model-run).
- **How it showed:** with stalled disks in two zones all slots were called served. A partitioned compute node and a controller with a stalled disk were ready.
- **Cause:** any report or answer counted as health.
- **Fix:** a replica counts only if it is not down and its owner reaches it. A compute node is ready only with storage in two zones. A controller whose sync takes 3 s is down.
- **Test:** `status_counts_only_replicas_that_get_writes`, `compute_node_without_storage_quorum_is_not_ready`, and the tests of `raft/peers.rs`.
- **Cost:** Not measured.
