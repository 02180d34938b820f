# A limit of Tercet's own left a transaction partly applied

- **Found by:** review of the fixes for partly applied scripts.
- **Symptom:** a key over 4,096 bytes, a long pattern, or unavailable controllers failed one command, and the others
  committed.
- **Cause:** these were ordinary errors, although Redis has none of them.
- **Fix:** they have a variant of their own, which undoes the enclosing transaction or script.
- **Test:** `limit_of_a_command_undoes_its_script_or_transaction`,
  `unavailable_controllers_undo_a_transaction_that_needs_them`.
- **Notes:** a command that Tercet refuses altogether, such as MIGRATE, still fails alone.
