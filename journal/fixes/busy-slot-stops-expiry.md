# Expiry stopped in a slot that scripts kept busy

- **Found by** independent testing (model-run).
- **Symptom.** 64 of 20,000 keys had been removed 23 s after their deadline.
- **Cause.** Expiry tried the slot's lock once in 100 ms, and never waited for it.
- **Fix.** A locked slot gets a task that [queues](../slot-lock-queue.md) like a command, and removes up to 1,024 keys in each turn.
- **Cost.** Commands wait for those turns.
- **Test.** `keys_expire_in_a_slot_that_scripts_keep_busy`.
