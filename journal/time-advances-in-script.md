# TIME advanced within a script, and `redis.debug` was missing

- **Found by:** independent testing of clients (model-run).
- **Symptom:** two calls of TIME in one script or transaction differed, unlike on Redis 7.2 and Valkey 9.1. A call of `redis.debug` or `redis.breakpoint` failed, after the script's earlier writes.
- **Cause:** each TIME read the clock. The two functions were omitted together with the debugger.
- **Fix:** an execution repeats its first time. The functions exist, and do nothing.
- **Tests:** `time_is_constant_within_a_transaction_or_script`, and a line of `reference_cases.txt`. Two tests that waited for TIME to advance now use `os.clock`.
- **Cost:** such a loop in an application now runs until `script-time-limit`.
