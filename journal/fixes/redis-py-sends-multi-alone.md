# redis-py repeated a compare-and-set one command at a time

- **Found by** independent testing (model-run).
- **Symptom.** After a crash, 195 `RPUSH` calls of other threads returned `QUEUED`, and were never executed. With a false condition, 2 to 4 of 16 clients had their write executed.
- **Cause.** The cluster pipeline sends `MULTI` alone to its default node, on a pooled connection, and the writes to their owner. Some came after the retry window.
- **Fix.** The library otherwise never [awaits the reply](refused-multi-tears-transaction.md) to a `MULTI`. A node that gets one first tells the others. If one has failed, it refuses the `MULTI`, and the owners of recovered slots refuse that library's writes outside transactions for 5.5 s.
- **Wrong guess.** That still let one write through in 3 of 7 runs. When the library repeats the whole pipeline, it sends `MULTI` and the rest to two nodes at once. So the owner also looks for an `EXEC` without `MULTI` behind a write.
- **Cost.** A `MULTI` that an application sends by itself through redis-py waits for 150 ms and a round trip to the other nodes, and fails in the 30 s after a takeover.
- **Tests.** `lone_multi_opens_no_transaction_during_a_failure_and_refuses_its_writes`, `write_that_precedes_exec_without_multi_is_refused_after_a_failure`.
