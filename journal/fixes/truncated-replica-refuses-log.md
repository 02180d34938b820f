# A replica that had truncated a log refused its older records

- **Found by:** independent testing (model-run).
- **How it showed:** after a partition of each zone, a feed or a continuous backup that had been stopped for 14 s got a permanent gap, although all three WALs had the records.
- **Cause:** the WAL also has truncated records, which only the epoch history tells from the others. The owner prunes that history, and the replica then refused everything before its last truncation.
- **Fix:** such a read first replays the slot's appends in the WAL, up to a record that is known to be in the log. That gives the pruned epochs.
- **Rejected:** storing the pruned history, which needs a new file format and does not help the disks that exist. One pass that holds records until a commit entry, which would serve records that `--accept-data-loss` later replaced.
- **Test:** `read_log_serves_the_retained_records_of_truncated_and_pruned_logs`.
- **Cost:** a read from before a truncation reads the WAL up to that truncation twice. Appends and formats are unchanged.
