# WATCH missed a write before a script without keys

- **Found by:** independent testing of commands (model-run).
- **Symptom:** optimistic increments through `EVAL ... 0` lost 12 to 14% of their updates.
- **Cause:** the watches were checked and the slot unlocked before the script locked it again.
- **Fix:** the watches are validated again when the script attaches its slot.
- **Test:** `watch_covers_the_slot_that_a_script_without_keys_locks`.
- **Notes:** the first version published the transaction's earlier messages while it logged expiries, although EXEC then
  replied null.
