# A half-close between two forwarded batches left requests without replies

- **Found by** independent testing of clients (model-run), before any release.
- **Symptom.** In a plain drain, ioredis repeated those requests on random nodes, out of order, or aborted its pipeline.
- **Cause.** The check before forwarding closed the connection as well as withholding the batch.
- **Fix.** It only withholds the batch, so each request gets a redirect.
- **Test.** `client_sessions::half_close::every_request_behind_a_forwarded_batch_gets_a_reply`.
