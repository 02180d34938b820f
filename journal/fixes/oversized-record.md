# A record over 1 GiB aborted the node, or hid a side effect

- **Found by:** independent testing of commands (model-run).
- **Symptom:** serving a blocked BZMOVE failed an assertion. A transaction replied "none was applied" although its ACL
  SETUSER stayed.
- **Cause:** waiters were logged without the size check, and an offload thread did not return the rollback flag.
- **Fix:** a waiter whose record may be too large executes on its own connection. The flag is transferred.
- **Test:** `oversized_record_fails_only_its_own_command`.
