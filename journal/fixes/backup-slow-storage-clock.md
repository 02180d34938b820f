# A slow storage clock and a zone's outage misdated a backup

- **Found by:** independent testing of the fixes to backup (model-run).
- **How it showed:** a restore took the older backup, and `--time` one whose snapshot was later.
- **Cause:** with two answers the earlier clock counted, however far behind, and a range could start before a snapshot's end.
- **Fix:** this machine's clock decides between two that disagree, and no range starts before an earlier snapshot's end.
- **Test:** `slow_storage_clock_does_not_make_a_backup_older_while_a_zone_is_down`, `one_wrong_clock_is_outvoted`.
