# Restored settings stopped expiry

- **Found by:** independent testing of backup and migration (model-run).
- **How it showed:** after `--users-and-settings` from the time of an import, a 500 ms lock never expired.
- **Cause:** `import-clock-ms` is stored with the settings, which were copied as bytes.
- **Fix:** the restore removes it.
- **Test:** `restore_resets_what_the_backup_lacks_and_omits_the_import_clock`.
