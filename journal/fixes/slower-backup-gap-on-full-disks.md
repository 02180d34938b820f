# The slower of two continuous backups got a gap on full disks

- **Found by:** a review of the known issues (model-run).
- **How it showed:** with two backups, one whose uploads took over 10 s had a gap after the disks had filled.
- **Cause:** a full disk freed the log after three reports, and counted those of all backups together.
- **Fix:** it also retains the log from the oldest named position of a backup that has reported within 90 s. A stalled reader reports every 30 s.
- **Not fixed:** a backup that has been silent for 90 s, or disks whose reserve is half used. Deletions and takeovers need that space.
- **Tests:** `full_disks_leave_no_gap_in_the_slower_of_two_backups`, `reader_is_served_until_its_log_is_gone_and_a_backup_runs_until_it_is_silent`.
- **Cost:** `DISKFULL` lasts until the slowest running backup has uploaded three times.
