# A concurrent ioredis command overtook a transaction in a move

- **Found by** independent testing of clients (model-run).
- **Symptom.** RPUSH was applied before an earlier MULTI with PUBLISH, 41 times in 4 drains with 24 callers.
- **Cause.** Of the redirects in one read, ioredis follows a single command's at once, and a transaction's only after its promises settle.
  PUBLISH also kept the transaction from being forwarded, so the whole backlog of a handoff was redirected together.
- **Fix.** Such a transaction is forwarded. If one is redirected, the next command for its slot gets its MOVED 10 ms later. The same load then had 4, 9 and 23, on a machine with a load average near 100.
- **Not fixed.** That delay is omitted if another transaction, or a request for another moved slot, is waiting, since new commands would overtake those.
  Forwarding the transaction and redirecting only the command is no alternative: one explicit pipeline has the same bytes, and would be applied in part.
  On Valkey 9.1, the load had 142 and 126 in two runs of 12 planned failovers.
- **Tests.** `pipeline_end::transaction_with_a_message_is_forwarded`, `ioredis_gets_the_redirect_of_a_transaction_ahead_of_a_later_command`.
