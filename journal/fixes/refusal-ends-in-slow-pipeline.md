# A refusal ended inside a pipeline on a slow link

- **Found by** independent testing of clients (model-run).
- **Symptom.** Of 12,000 RPUSH over 20 Mbit/s, 2,337 in the middle were refused, and the rest executed.
- **Cause.** The gap that a barrier requires shrank to zero after 150 ms, which is meant for callers that never wait.
- **Fix.** A read that ends inside a request shows a long pipeline, and restores the full gap. After 8 s of that, the connection
  is closed. A stream of whole requests is still taken for such callers.
- **Tests.** `pipeline_end::refusal_lasts_while_a_long_pipeline_keeps_arriving`.
