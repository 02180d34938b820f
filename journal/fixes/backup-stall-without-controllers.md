# A due snapshot delayed uploads without controllers

- **Found by:** independent testing of the fixes to backup (model-run).
- **How it showed:** uploads stopped for 11 s at a time.
- **Cause:** the increments around a periodic snapshot waited for the controllers like the one at the exit.
- **Fix:** only that one waits. A new backup is also checked before it replaces the old one, since it may have been written below an absent volume.
- **Test:** none: it would be a limit on time.
