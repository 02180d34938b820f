# `--retention` deleted the files of other programs

- **Found by:** independent testing of backup (model-run).
- **How it showed:** `20261209T205156Z/redis/dump.rdb` was gone.
- **Cause:** any name from a digit to `Z` counted as a backup, and was deleted recursively.
- **Fix:** only exact backup names match, and only exact object names in them are deleted.
- **Test:** `retention_keeps_foreign_files_and_backups_that_have_just_started`.
