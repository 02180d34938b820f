# Full disks left a gap in a continuous backup

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** when all three disks filled at about 25 MB/s, spans of 4 to 9 s could not be restored.
- **Cause:** a full node released its retained WAL at once, including the records since the last upload.
- **Fix:** a storage node notes its WAL position at each of the backup's reports, which it gets with the topology. A full disk keeps the WAL since the third last.
  It releases that too once half of its reserve is used, since deletes need the rest.
- **Rejected:** a fixed delay, which is too short for a slow backup and needless without one.
- **Limit:** independent review (model-run) found that `--archive-interval 4m` still leaves the gap, because the backup counts as stopped after 90 s. Waiting for three such reports would refuse writes for 12 minutes. [Fixed later](backup-gap-with-long-interval.md), which also cut the cost below.
- **Tests:** `full_disks_leave_no_gap`, `disks_full_of_record_files_leave_no_gap`, `full_disk_keeps_unarchived_wal_until_a_timeout_or_exhaustion`.
- **Cost:** where that part of the WAL alone would end `DISKFULL`, writes resume up to 30 s later, or 90 s after the backup command has stopped.
  In one run that filled 450 MB within 6 s, 4 gaps became none, and the first `DISKFULL` lasted 25 s instead of 0.3 s. After FLUSHALL, writes resumed in 2.1 s (a debug build) instead of 1.2 s.
