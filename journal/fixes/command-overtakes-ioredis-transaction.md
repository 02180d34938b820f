# A concurrent ioredis command overtook a transaction in a move

- **Found by** independent testing of clients (model-run).
- **Symptom.** RPUSH was applied before an earlier MULTI with PUBLISH, 41 times in 4 drains with 24 callers.
- **Cause.** Of the redirects in one read, ioredis follows a single command's at once, and a transaction's only after its promises settle.
  PUBLISH also kept the transaction from being forwarded, so the whole backlog of a handoff was redirected together.
- **Partial fix.** Such a transaction is forwarded, so that only the requests in flight at the later redirect are affected. One run then had 10.
- **Undone.** Sending the next command's MOVED 10 ms after the transaction's left 4 to 23 in that load. But independent review (model-run) showed
  that new commands, which go straight to the owner, then overtook the delayed one in 14 of 20 clients.
- **Then open,** and since [an error](../overtaken-writes.md). Both redirects sent together are reordered, and so is a later one.
  Forwarding the transaction and redirecting only the command is no alternative: one explicit pipeline has the same bytes, and would be applied in part.
  On Valkey 9.1, the load had 142 and 126 in two runs of 12 planned failovers.
- **Tests.** `pipeline_end::transaction_with_a_message_is_forwarded`. `concurrent_ioredis_command_stays_behind_a_transaction_in_a_drain`.
