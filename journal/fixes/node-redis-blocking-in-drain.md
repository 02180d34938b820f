# A drain failed the commands of a node-redis client that used BLPOP

- **Found by** independent testing of clients (model-run).
- **Symptom.** "Disconnects client" for BLPOP and other commands.
- **Cause.** A blocking command is not forwarded. On its MOVED, node-redis reloads the map and destroys the drained node's connection.
- **Fix.** A draining node answers ASK for it and the requests for its slot that wait behind it, for the 2 s in which it forwards. node-redis follows it without a reload, and closes the
  connection in order on SMIGRATED. A user that may not send ASKING still gets MOVED, because the client would discard the popped element.
- **Regression.** ASK for all later requests of the slot failed `execAsPipeline` for 1 s, with eight times the errors. Those get MOVED again, so a
  client that keeps sending to the slot still has the fault.
- **Tests.** `pipeline_end::blocked_node_redis_client_keeps_its_map_in_a_drain_if_it_may_send_asking`, and the compatibility test
  `node_redis_with_blocking_commands_gets_no_error_in_a_drain`, which may fail.
- **Comparison with the previous release** (one run each). With BLPOP and pipelines on one slot, six moves failed 8 of 402 requests, against 4 of 397. With blocking commands or
  subscriptions alone, no request failed, against 25. Undoing ASK would bring back "Disconnects client", whose commands may have executed, so it stays.
