# A script that used a second slot applied in part

- **Found by:** independent testing of clients (model-run).
- **Symptom:** a script charged a balance, failed on an undeclared key of another slot of its node, and granted no item.
- **Cause:** the refusal was an ordinary error. Redis executes such a script if it has no shebang, or has `allow-cross-slot-keys`.
- **Fix:** for those scripts, the error undoes the script and any enclosing transaction. Redis has the error for other scripts, and for another node's keys.
- **Test:** `script_that_uses_a_second_slot_of_its_node_is_undone`.
- **Cost:** `pcall` cannot catch it.
