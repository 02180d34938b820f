# A coroutine at the heap limit ended the node

- **Found by:** independent testing of scripts (model-run).
- **Symptom:** the process exited with status 1.
- **Cause:** `coroutine.resume` grows the target's stack before it has an error handler, and Lua calls `exit` for an
  error without one.
- **Fix:** such an error goes to the innermost handler of any thread.
- **Test:** `survives_memory_limit_while_resuming_a_coroutine`.
