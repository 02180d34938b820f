# KEYS saw half of a RENAME

- **Found by:** independent testing of commands (model-run).
- **Symptom:** 18% of the replies had no token, or two.
- **Cause:** the slot was unlocked after each batch of 512 keys.
- **Fix:** a pass keeps the lock, except to wait for names or memory. If the slot changed meanwhile, the pass is
  repeated. The third pass keeps the lock during reads too, for at most 2 s.
- **Test:** `keys_never_sees_half_of_a_rename`.
- **Notes:** locking throughout was rejected, since a cold slot would stall for all of its reads.
