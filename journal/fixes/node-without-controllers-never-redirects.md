# Clients stayed with a node that had no controller

- **Found by** independent testing of fault histories (model-run).
- **Symptom.** A fenced node answered TRYAGAIN without end. node-redis stayed with a partitioned zone for all 26 s.
- **Cause.** The node's map still named itself, so it sent no MOVED.
- **Fix.** After 1.5 s without a controller, it redirects to some node of another zone. **Failed attempt:** node-redis ignores the
  address and asks the same node for the map, so it only ran out of redirects. Its CLUSTER SLOTS now fails for 1 s after such a
  redirect, and it recovers in 1.7 s.
- **Tests.** `stale_map::deposed_node_without_controllers_redirects`,
  `node_redis_is_sent_to_another_zone_by_a_node_without_leases_and_controllers`.
