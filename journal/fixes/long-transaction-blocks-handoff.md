# A long transaction failed the other slots of its handoff

- **Found by** independent testing of clients (model-run).
- **Symptom.** A neighbouring slot got TRYAGAIN for 1.3 s, and the EXEC got UNKNOWNOUTCOME.
- **Cause.** Only scripts were stopped for a handoff.
- **Fix.** A transaction that has run for 100 ms is undone too, and dispatched again. A transaction with a
  command that cannot be undone [delays only its own slot](drain-with-large-writes.md).
- **Tests.** `pipeline_end::long_transaction_is_undone_and_redirected_for_a_handoff`;
  `transaction_that_cannot_be_undone_survives_a_handoff`.
