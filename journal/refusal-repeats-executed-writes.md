# redis-rs repeated the executed part of a refused pipeline

- **Found by** independent testing of clients (model-run).
- **Symptom.** Writes were applied twice if a later request was refused in a takeover, or could not be forwarded in a move.
- **Cause.** It sends a whole pipeline again if any reply is retryable, even behind UNKNOWNOUTCOME.
- **Fix.** Its pipelines are contiguous and have one slot. So a request that directly follows an executed write for its slot, and arrived with it, gets ERR
  instead. The next pipeline gets the redirect. The same replaces MOVED for redis-rb 4 and node-redis 4.
- **Cost.** Another caller's request in that position fails instead of being repeated.
- **Not fixed.** If the node has executed all input before the refused request arrives, that starts a new pipeline.
- **Tests.** `pipeline_end::redis_rs_pipeline_that_is_blocked_in_a_handoff_is_not_repeated`, `redis_rs_gets_no_retryable_error_behind_an_executed_write`.
