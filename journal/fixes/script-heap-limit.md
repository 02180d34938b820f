# The Lua heap limit left a script half applied

- **Found by:** independent testing of recorded defects and of scripts (model-run).
- **Symptom:** a debit stayed without its credit. After `pcall` caught the error, a table had lost keys.
- **Cause:** the limit was an ordinary Lua error, and Lua does not restore a table whose resizing fails.
- **Fix:** the limit aborts and undoes the script, and the Lua state is replaced after any failed allocation.
- **Test:** `heap_limit_undoes_the_script_even_in_pcall`, `memory_limit_cannot_be_caught`.
