# An ACL change split a running script

- **Found by** independent testing of clients (model-run).
- **Symptom.** The write before a KEYS committed, and the write after it got NOPERM.
- **Cause.** The fix for revoked permissions reloaded the user after every wait for a slot, including that of KEYS.
- **Fix.** The user is not reloaded while another slot is held.
- **Tests.** `disconnection::running_script_keeps_the_permissions_with_which_it_started`.
