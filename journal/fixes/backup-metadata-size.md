# Each manifest repeated all scripts, libraries and users

- **Found by:** independent testing of backup (model-run).
- **How it showed:** 991 MiB of files for one key after 1,000 uploads, listed as 70 KiB.
- **Cause:** the whole map was copied into each manifest, and all were kept in memory.
- **Fix:** format 2 stores changes. Format 1 is reduced to changes while it is loaded, and sizes include manifests.
- **Test:** `unchanged_scripts_are_stored_once`, `combines_samples_with_timed_changes`.
