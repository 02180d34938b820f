# A blocked command kept revoked permissions

- **Found by:** independent testing of commands and of clients (model-run).
- **Symptom:** BLPOP popped an element after `ACL SETUSER worker reset`.
- **Cause:** the writer served waiters without a permission check.
- **Fix:** a waiter that its user no longer permits is retried by its own connection, which replies NOPERM.
- **Test:** `blocked_command_is_checked_against_the_current_permissions`.
