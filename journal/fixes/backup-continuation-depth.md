# Repeated crashes nested a backup's continuations beyond the length of an S3 key

- **Found by:** independent testing (model-run), from the code.
- **How it showed:** each command that ends during its first snapshot adds 18 bytes to the continuation's path. After about 50, S3 would refuse the key, and the backup would get a gap.
- **Cause:** a command always continued the deepest continuation.
- **Fix:** from 32 levels on it continues that one's parent, and reads the log since then again.
- **Rejected:** flat names, which need a new format. Copying the chain, which can take longer than `--progress-timeout`.
- **Test:** `repeated_crashes_keep_the_paths_within_the_limit_of_s3`.
- **Cost:** from then on each start repeats more of the log, and gets a gap if storage no longer has it.
