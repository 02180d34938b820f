# `--time` on format 1 failed on a later damaged object

- **Found by:** independent testing of the fixes to backup (model-run).
- **How it showed:** an object from 6 s after the time ended the restore.
- **Cause:** all increments up to the next gap were required, in case the manifests' clock was ahead.
- **Fix:** they are read only until a record shows that the time has passed, and damage in them is a warning.
- **Test:** `format_1_backup_restores_a_time_before_a_damaged_object`.
