# `--retention` deleted objects of a running backup

- **Found by:** independent testing of backup (model-run).
- **How it showed:** a backup under 1 s old lost its first object, and still exited with 0.
- **Cause:** a directory with only unfinished uploads had the age of time 0.
- **Fix:** the time in the name counts as a write. The reservation is deleted first, so a writer whose backup is deleted fails. The unfinished uploads of a killed command are deleted with its backup.
- **Test:** `retention_keeps_foreign_files_and_backups_that_have_just_started`.
