# The commands behind a refused MULTI executed singly

- **Found by** independent testing (model-run).
- **Symptom.** 11 to 16 s after a takeover, 577 of 1,652 redis-py transactions on a healthy slot raised `EXEC without MULTI` after their commands had executed. A reader saw 47 half-applied ones.
- **Cause.** With hiredis, the library sends `MULTI` in its own segment if the next command exceeds 6,000 bytes. That was taken for a [transaction repeated in parts](redis-py-sends-multi-alone.md) and refused, which opened no transaction.
- **Fix.** A `MULTI` is alone only if no input follows it for 150 ms. Any refused `MULTI` closes its connection after the error, unless it has arguments, is nested, or the connection can send no write anyway.
- **Rejected.** Refusing the connection's commands up to `EXEC`: a pooled connection never gets one, and would fail other threads' calls.
- **Cost.** A `MULTI` whose reply redis-py awaits takes 150 ms longer.
- **Tests.** `transaction_whose_multi_has_its_own_segment_executes_after_a_takeover`, `lone_multi_opens_no_transaction_during_a_failure_and_refuses_its_writes`.
