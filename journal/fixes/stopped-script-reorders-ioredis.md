# TRYAGAIN in a planned move reordered an ioredis 6 pipeline

- **Found by** independent testing of clients (model-run).
- **Symptom.** After a drain stopped a script, the rest of its pipeline was applied in random order.
- **Cause.** ioredis 6 retries each command that gets TRYAGAIN on a random node.
- **Fix.** A stopped script is dispatched again, so it is forwarded or gets MOVED. A request that could not be forwarded before
  its slot returned gets a MOVED that names this node. TRYAGAIN in a takeover still has this effect.
- **Tests.** `pipeline_end::script_that_a_handoff_stops_is_forwarded_with_the_rest_of_its_pipeline`.
