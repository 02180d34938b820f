# A volume that was absent for seconds made a continuous backup unreadable

- **Found by:** independent testing of backup (model-run).
- **How it showed:** after `umount` and `mount`, the status called the backup current, and a restore failed with 0 keys.
- **Cause:** a write creates missing directories, so uploads went below the mount point and counted as stored.
- **Fix:** each upload checks the backup's reservation object before and after it, and then the object itself. A manifest also needs the first and the previous one. That is three metadata requests per object.
- **Test:** `writes_during_an_unmounted_volume_are_archived_after_its_return`, `replaced_archiver_fails_without_harming_its_successor`.
