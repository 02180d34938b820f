# After a takeover, go-redis pipelines returned other keys' values

- **Found by:** independent testing with go-redis 9.17.2 (model-run).
- **Symptom:** after a crash or a pause of another node, the first command of a pipeline returned `SMIGRATED`, and each later one the previous command's value, without an error.
- **Cause:** go-redis asks for maintenance pushes by default, but its cluster pipelines read a push as an array reply.
- **Fix:** it gets no `SMIGRATED`, with or without a name. It did not act on the push by default, and learns of a takeover from a redirect.
- **Test:** `takeover_is_not_pushed_to_go_redis`.
- **Cost:** none measured.
