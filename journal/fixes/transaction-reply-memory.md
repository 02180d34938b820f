# A transaction dropped a reply and committed

- **Found by:** independent testing of commands (model-run).
- **Symptom:** in `MULTI; LRANGE; DEL; EXEC` the read got OOM, and the list was deleted.
- **Cause:** only single commands waited for reply memory. The reply limit also shrank after a DEL.
- **Fix:** the transaction is undone, waits without its lock, and starts over. The limit uses the slot's peak size.
- **Test:** `transaction_waits_for_the_memory_of_its_reply`, `transaction_reads_a_key_after_it_has_deleted_a_large_one`.
- **Notes:** waiting under the lock can deadlock with the holder of the overcommit permit.
