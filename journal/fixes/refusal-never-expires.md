# A refusal never expired on a busy connection

- **Found by** independent testing of clients (model-run).
- **Symptom.** A multiplexed connection that had got one MOVED kept getting it for 20 s after its node began to serve the slot.
- **Cause.** Refusals ended only when the socket was empty and no command was waiting.
- **Fix.** A refusal whose cause has ended starts a barrier: replies are withheld, so callers stop, and the refusal ends at the
  gap. See `session/pipeline_end.rs`. Callers that never wait leave no gap, so the required gap shrinks to zero over 150 ms.
  Closing the connection instead was rejected: a reset can destroy sent replies, which clients then send again.
- **Tests.** `pipeline_end::refusal_ends_on_a_connection_that_is_never_idle`.
