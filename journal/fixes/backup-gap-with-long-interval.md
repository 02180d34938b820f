# A long `--archive-interval` left a gap after full disks or drains

- **Found by:** independent review of [the fix for full disks](backup-gap-on-full-disks.md) (model-run).
- **How it showed:** with `--archive-interval 4m`, full disks still left a gap. With the default, a `DISKFULL` of 0.3 s lasted 25 s.
- **Cause:** reports followed only uploads, so the backup counted as stopped after 90 s. And they were 10 s apart even while writes waited for three of them.
- **Fix:** the command repeats its report every 10 s. A repetition renews the timeout, but does not count as an upload. While the status shows a full disk or a replica change, it uploads and reports every 2 s.
  It does not report early during a new snapshot or beside another continuous backup, since those can need older records than its report implies.
- **Result:** with `4m`, full disks left no gap instead of one (one run each). In three alternating runs with the default, the first `DISKFULL` lasted 3.3 to 4.3 s instead of 2.3, 22 and 22 s.
- **Rejected:** repeated reports alone, with which writes and drains would wait for three intervals.
- **Not fixed:** a gap once half of the reserve is used, which deletes and takeovers need (`exhausted_reserve_leaves_no_gap`), or after 90 s of silence, which the cluster cannot tell from the end of the backup.
  An interval in which more is written than the WAL retains also leaves one.
- **Tests:** `archiver_reports_between_uploads_even_after_a_later_single_backup`, `third_drain_waits_for_a_backup_that_repeats_its_report`, `{full_disks,drains_in_three_zones}_do_not_wait_for_a_long_archive_interval`.
- **Cost:** a status request each second. While uploads fail, a full disk or a move waits until `--progress-timeout` has ended the command, and then 90 s.
