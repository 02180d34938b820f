# The redirect to a replica port crashed phpredis 5

- **Found by** independent testing of clients (model-run).
- **Symptom.** 8 of 8 PHP processes ended with SIGSEGV in 8 crashes of a node.
- **Cause.** The redirect is meant for the endless loop after a node's return, but also hit the short loop before a takeover. Presumably phpredis
  then learned of nodes from MOVED, without a list of replicas, and read that list on a later redirect.
- **Fix.** The loop must last 0.5 s with one owner that is up. **Failed attempt:** checking only that it is up left 3 of 8.
- **Cost.** After a return, each process without timeouts loops for 0.5 s.
- **Test.** `map_reload::unnamed_client_is_not_sent_to_a_replica_endpoint_in_a_short_loop`.
