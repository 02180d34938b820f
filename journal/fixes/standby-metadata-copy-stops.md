# One failing kind of metadata kept the others from the standby

- **Found by:** independent testing (model-run), by reading.
- **Symptom:** while functions could not be copied, a user's revocation would not reach the standby.
- **Cause:** the copy stopped at its first failure.
- **Fix:** it tries every kind. A promotion still waits for all.
- **Test:** `failed_copy_of_functions_does_not_delay_users` in `changes/standby_access.rs`.
- **Cost:** none.
