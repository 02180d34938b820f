# Compiling a script took minutes, and could not be stopped

- **Found by:** independent testing of commands (model-run).
- **Symptom:** 400,000 `or` operators locked a slot, and delayed FCALL on others.
- **Cause:** Lua walks the whole list of jumps to append one.
- **Fix:** the longer list is appended to the shorter, so no deadline is needed.
- **Test:** `compiles_long_conditions_in_linear_time`.
