# Transactions that watched each other's slot both committed

- **Found by:** independent testing of commands (model-run).
- **Symptom:** both committed in 3 to 4% of rounds.
- **Cause:** a watched slot was unlocked before the own slot was locked, and a writer fails a watch only when it logs
  its record.
- **Fix:** with its own slot locked, EXEC tries the lock of each other watched slot. If one is held, it releases all and
  retries, and replies null after 16 attempts.
- **Test:** `transactions_that_watch_each_others_slot_do_not_both_commit`.
- **Notes:** locking in slot order was rejected, since it deadlocks with KEYS inside a transaction.
