# An invalidation overtook its reply

- **Found by:** independent testing of clients (model-run).
- **Symptom:** values from a long script, or an MGET across slots, stayed cached.
- **Cause:** messages were deferred only in an operation's last step.
- **Fix:** they are deferred from its first data command until it replies or blocks.
- **Test:** `invalidation_follows_the_reply_of_a_suspended_script`.
- **Cost:** Not measured.
