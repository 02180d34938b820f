# Requests that blocked an event loop

- **Found by:** independent testing of recorded defects and of commands (model-run).
- **Symptom:** loops over `tonumber`, `cjson.decode`, `struct.size` or a long pattern ignored the time limit, and caused
  takeovers. So did an inline EXEC of a huge command, and closing a connection with millions of watches or
  subscriptions.
- **Cause:** those Lua functions charged nothing for the bytes that they read, only RESP arrays were delegated, and the
  closing loops never yielded.
- **Fix:** each charges, is delegated, or yields.
- **Test:** `polls_in_proportion_to_the_bytes_read`, `inline_exec_of_such_a_request_leaves_the_event_loop_too`. Closing
  was checked only with the tester's script.
