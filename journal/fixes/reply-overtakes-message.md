# A transaction's reply overtook its message

- **Found by** independent review (model-run).
- **Symptom.** Without any fault, 132 of 5,000 messages that another connection published after EXEC's reply arrived before the transaction's.
- **Cause.** The reply and the outbox's task waited for the same commit independently.
- **Fix.** The reply of a transaction or script waits until its messages are published or dropped. Keyspace events do not hold a reply.
- **Cost.** It also waits for the earlier messages of its slot. Speed was not measured.
- **Test.** `message_order::message_of_a_transaction_is_published_before_its_reply`.
