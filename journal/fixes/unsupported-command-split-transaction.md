# An unsupported command left a transaction partly applied

- **Found by:** review of the fix for [Tercet's own limits](command-limit-split-transaction.md).
- **Symptom:** MULTI, INCR, MIGRATE, EXEC committed the INCR beside an error that Redis does not have.
- **Cause:** the refusal was an ordinary error, and the errors of stateless commands were written without being examined.
- **Fix:** it undoes the transaction or script, as does a DEBUG other than SLEEP, or CONFIG SET of an unknown or immutable parameter.
  MOVE, SWAPDB, REPLICAOF, SLAVEOF and FAILOVER
  still fail alone, as they do in a Redis cluster.
- **Test:** `unsupported_command_undoes_its_transaction`.
