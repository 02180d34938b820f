# A message or WAIT announced a lost write

- **Found by** independent testing of clients (model-run), and of fault histories.
- **Symptom.** After `SET` got UNKNOWNOUTCOME, the pipeline's PUBLISH was delivered, and a queued WAIT returned 2.
- **Cause.** A failed commit ended the wait like a successful one, and transactions and scripts did not wait at all.
- **Fix.** EXEC with such commands waits for earlier commits, and a script's messages wait in the outbox. After UNKNOWNOUTCOME the
  pipeline publishes nothing. `message-follows-refused-write.md` covers refused writes.
- **Tests.** `message_order::write_with_an_unknown_outcome_is_neither_announced_nor_confirmed`.
