# A lock timeout committed half of a script

- **Found by:** independent testing of commands (model-run).
- **Symptom:** two scripts that called KEYS deadlocked for 150 ms, and one kept its first write.
- **Cause:** a traversal turned its failure into an ordinary error.
- **Fix:** every failure that Redis does not have, DISKFULL included, undoes the transaction or script.
- **Test:** `lock_timeout_undoes_the_script_or_transaction`.
