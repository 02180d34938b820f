# A pipeline was forwarded in part

- **Found by** independent testing of clients (model-run).
- **Symptom.** In each move, redis-rs repeated a write that preceded a large or blocking request, and ioredis applied half of a pipeline with MULTI.
- **Cause.** Each request was judged alone. The first was forwarded, and a later one redirected.
- **Fix.** A transaction in a forwarded pipeline is forwarded too. For these libraries, the node first reads the following requests for the
  slot, and redirects all if one cannot be forwarded. Forwarding blocking commands was rejected: 64 of them would hold every tunnel.
- **Regression.** Redirecting a pipeline whose end had not arrived divided ioredis 5's long ones for two slots. That now applies only to redis-rs.
- **Not fixed.** redis-rs still repeats such a pipeline if the slot moves in the middle of it, as on Redis, or if a busy connection's
  request arrives only after the first ones were forwarded.
- **Tests.** `pipeline_end::redis_rs_pipeline_with_a_request_that_cannot_be_forwarded_is_redirected_as_a_whole`,
  `transaction_in_a_forwarded_ioredis_pipeline_is_forwarded_too`. `redis_rs_pipeline_that_is_blocked_in_a_handoff_is_not_repeated` is expected to fail.
