# A retryable error made ioredis drop its WATCH

- **Found by:** independent testing of clients (model-run).
- **Symptom:** ioredis repeated MULTI to EXEC after TRYAGAIN, and overwrote an acknowledged write.
- **Cause:** EXEC ended the watches whatever its reply.
- **Fix:** a watched transaction gets a null instead of a retryable error. Commands for a watched slot are queued even
  while it refuses requests.
- **Test:** `watched_transaction_gets_null_instead_of_a_retryable_error`.
- **Notes:** a command for a slot that is not watched still gets MOVED. Otherwise a client that follows no redirects
  would retry without end.
