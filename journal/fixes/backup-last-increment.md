# SIGTERM during a short outage lost the rest of the log

- **Found by:** independent testing of backup (model-run).
- **How it showed:** exit status 1 at once, without 1,000 keys.
- **Cause:** the last increment had one attempt, as had the uploads of a snapshot, and a failed periodic snapshot waited 6 h.
- **Fix:** all are retried.
- **Test:** `writes_during_an_unmounted_volume_are_archived_after_its_return`.
