# An ACL without `CLIENT SETINFO` turned off the protection against retries

- **Found by:** independent testing (model-run).
- **Symptom:** with a least-privilege user, one crash made redis-py, Jedis and Lettuce apply writes twice, and GLIDE and ioredis reorder pipelines.
- **Cause:** the libraries ignore `NOPERM` for that command, and the node then had no name from which to choose their profile.
- **Fix:** the node records the name and the version although it replies `NOPERM`. They affect only that connection.
- **Test:** `library_is_recognized_although_its_user_may_not_send_its_name`.
- **Cost:** `CLIENT LIST` shows that name. node-redis still needs `CLIENT MAINT_NOTIFICATIONS` for its notifications.
