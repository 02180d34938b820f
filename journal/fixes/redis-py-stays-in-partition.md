# redis-py stayed in a partitioned zone

- **Found by** independent testing of clients (model-run).
- **Symptom.** CLUSTERDOWN for the whole partition, although a new owner served after 2 s.
- **Cause.** Its pipelines do not ask another node for the map after that error, and only node-redis got a MOVED to another zone instead.
- **Fix.** redis-py gets it too, and so does GLIDE, which had the same fault. So does valkey-py, which repeated the writes of healthy slots after each CLUSTERDOWN.
- **Regression.** With two zones lost, they got connection errors or timeouts instead of CLUSTERDOWN. Peers that refuse connections are now left out
  (`redis_py_gets_no_redirect_after_two_zones_have_crashed`). Two silent zones give a node exactly the input of a partition, so there the redirect stays.
- **Not fixed** for clients without a library name, such as redis-rb 4. A node cannot tell a partition from the loss of two zones, and would send
  every such client, including those without timeouts, to a silent node.
- **Tests.** `stale_map::redis_py_is_sent_to_another_zone_by_a_node_without_leases_and_controllers`. The same for an unnamed client is expected to fail.
- **Rejected.** CLUSTERDOWN for a client that returns after such a redirect. It has already waited for the silent node by then, and with a shared host or pool, a client in a real
  partition could get the error first and stay. The redirect costs only the kind of error, while no node can serve anyway.
