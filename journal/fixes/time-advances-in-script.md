# TIME advanced within a script, and `redis.debug` was missing

- **Found by:** independent testing of clients (model-run).
- **Symptom:** two calls of TIME in one script or transaction differed, unlike on Redis 7.2 and Valkey 9.1. A call of `redis.debug` or `redis.breakpoint` failed, after the script's earlier writes.
- **Cause:** each TIME read the clock. The two functions were omitted together with the debugger.
- **Fix:** an execution repeats its first time. The functions exist, and do nothing.
- **Tests:** `time_is_constant_within_a_transaction_or_script`, and a line of `reference_cases.txt`. Two tests that waited for TIME to advance now use `os.clock`.
- **Second fix:** independent review (model-run) showed that such a loop ends on Redis, whose clock advances again after `busy-reply-threshold`.
  It now does here too. Test: `time_advances_in_a_busy_script`.
- **Cost:** such a loop in an application now takes 5 s.
