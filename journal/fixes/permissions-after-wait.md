# A waiting command kept revoked permissions

- **Found by:** independent testing of commands (model-run).
- **Symptom:** a SET that CLIENT PAUSE held executed after `-@write`.
- **Cause:** permissions were checked only at dispatch.
- **Fix:** an operation checks them again once it has its slot, if the metadata has changed.
- **Test:** `paused_request_is_checked_against_the_current_permissions`.
- **Cost:** Not measured.
