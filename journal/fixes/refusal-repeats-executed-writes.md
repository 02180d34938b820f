# redis-rs repeated the executed part of a refused pipeline

- **Found by** independent testing of clients (model-run).
- **Symptom.** Writes were applied twice if a later request was refused in a takeover, or could not be forwarded in a move.
- **Cause.** It sends a whole pipeline again if any reply is retryable, even behind UNKNOWNOUTCOME.
- **Fix.** Its pipelines are contiguous and have one slot. So a request that directly follows an executed write for its slot, and arrived with it, gets ERR
  instead. The next pipeline gets the redirect. The same replaces MOVED for node-redis 4.
- **Undone** for redis-rb 4. Independent review (model-run) showed that other unnamed libraries, which repeat only the redirected commands, got the error too
  (`unnamed_client_gets_moved_behind_an_executed_write`).
- **Cost.** Another caller's request in that position fails instead of being repeated.
- **Not fixed.** If the node has executed all input before the refused request arrives, that starts a new pipeline.
- **Tests.** `pipeline_end::redis_rs_pipeline_that_is_blocked_in_a_handoff_is_not_repeated`, `redis_rs_gets_no_retryable_error_behind_an_executed_write`.
