# One connection's messages were reordered

- **Found by** independent testing of clients (model-run).
- **Symptom.** `MULTI SET PUBLISH 0 EXEC; PUBLISH 1` arrived as 1, 0 in 498 of 500 pairs.
- **Cause.** A transaction's messages were published by a task per slot, which later ones did not wait for.
- **Fix.** While a connection has messages in the outbox, its next PUBLISH or script waits. Pipelined scripts that publish
  therefore take one commit each.
- **Tests.** `message_order::messages_of_transactions_and_scripts_are_not_overtaken`.
