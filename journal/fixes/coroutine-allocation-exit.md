# Nested coroutines at the heap limit ended the node

- **Found by:** independent testing of scripts (model-run).
- **Symptom:** the process exited with status 1.
- **Cause:** `lua_resume` allocates the message "C stack overflow" in a coroutine that has no error handler, and Lua
  calls `exit` for an error without one.
- **Fix:** such an error goes to the innermost handler of any thread.
- **Test:** `survives_memory_limit_while_resuming_a_coroutine`.
- **Notes:** the first test made the growth of the coroutine's stack fail. That is protected already, so the test proved
  nothing.
