# Full disks left a gap in a continuous backup

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** when all three disks filled at about 25 MB/s, spans of 4 to 9 s could not be restored.
- **Cause:** a full node released its retained WAL at once, including the records since the last upload.
- **Fix:** a storage node notes its WAL position at each of the backup's reports, which it gets with the topology. A full disk keeps the WAL since the third last.
  It releases that too once half of its reserve is used, since deletes need the rest.
- **Rejected:** a fixed delay, which is too short for a slow backup and needless without one.
- **Tests:** `full_disks_leave_no_gap`, `disks_full_of_record_files_leave_no_gap`, `full_disk_keeps_unarchived_wal_until_a_timeout_or_exhaustion`.
- **Cost:** where that part of the WAL alone would end `DISKFULL`, writes resume up to 30 s later, or 90 s after the backup command has stopped.
