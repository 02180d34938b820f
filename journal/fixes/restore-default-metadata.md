# A backup with default users or settings replaced nothing

- **Found by:** independent testing of backup (model-run).
- **How it showed:** a `nopass +@all` user survived `--users-and-settings`.
- **Cause:** only the keys that the backup had were visited.
- **Fix:** the default value is stored. Deleting the key was rejected, since nodes of the previous release ignore a deletion.
- **Test:** `restore_resets_what_the_backup_lacks_and_omits_the_import_clock`.
