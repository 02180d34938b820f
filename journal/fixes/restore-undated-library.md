# `--time` removed a library that existed at that time

- **Found by:** independent testing of the fixes to backup (model-run).
- **How it showed:** with format 1, or an archiver that was paused for 1.5 s, and without a warning.
- **Cause:** such changes counted as exactly dated, and an absent value was reset.
- **Fix:** each change lies between the last confirmation, now every 200 ms, and its arrival. Within that span the restore warns and resets nothing.
- **Test:** `combines_samples_with_timed_changes`. In format 2, [changes now carry their times](restore-metadata-in-outage.md).
