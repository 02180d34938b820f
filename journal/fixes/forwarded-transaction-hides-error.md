# A forwarded transaction hid why it was aborted

- **Found by:** `replica_reads_are_linearizable_while_each_role_fails`, which failed once.
- **Symptom:** every command got `QUEUED`, and `EXEC` got "discarded because of previous errors".
- **Cause:** the forwarding node answers `QUEUED` itself, and passed on an error of the owner for a queued command only if it was a refusal. Which error the owner gave in that run is not known.
- **Fix:** `EXECABORT` names the owner's first error.
- **Test:** `forwarded_transaction_executes_nothing_if_the_owner_rejects_multi`.
- **Cost:** none.
