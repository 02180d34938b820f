# A transaction was redirected in part

- **Found by** independent testing of clients (model-run).
- **Symptom.** In a drain, its first commands got QUEUED and the others MOVED. By its source, go-redis up to 9.21 repeats only the latter, as a new transaction.
  go-redis itself was not run.
- **Cause.** Each queued command was judged alone. A command without keys, such as PUBLISH, was lost in the same way.
- **Fix.** For go-redis, all are queued, and EXEC gets the error, on which it repeats the whole. Versions that send no library name are not covered.
- **Test.** `transactions::go_redis_gets_one_redirect_for_a_whole_transaction`.
