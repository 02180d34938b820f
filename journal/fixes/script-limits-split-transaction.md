# Limits on a script's size and nesting left a transaction half applied

- **Found by:** independent testing of the core (model-run).
- **Symptom:** 2 or 3 of 4 writes were applied, where Redis applies all.
- **Cause:** the limits on source size, on the nesting of MessagePack, JSON and patterns, and on client names gave ordinary errors.
- **Fix:** they abort the script and undo the transaction, as the heap limit does. So do the limits of FUNCTION LOAD, FUNCTION LIST
  and DEBUG SLEEP. The depth that `cjson` is configured with stays an ordinary error, because Redis has it too.
- **Test:** `limits_on_size_and_nesting_undo_the_transaction`.
