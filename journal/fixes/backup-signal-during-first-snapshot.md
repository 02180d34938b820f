# SIGTERM during its first snapshot killed a continuous backup

- **Found by:** independent testing (model-run).
- **How it showed:** a restarted command ended without uploading the rest, so an acknowledged write was in no backup.
- **Cause:** it installed its signal handlers only after the snapshot.
- **Fix:** it installs them first. A signal abandons the snapshot, and the continuation of the previous backup writes the last increment. Without a previous backup the status is 1.
- **Failed attempt:** abandoning the snapshot although its manifest was written. A signal just after the backup was listed then gave status 1.
- **Test:** `signal_during_the_first_snapshot_completes_the_previous_backup`.
- **Cost:** none.
