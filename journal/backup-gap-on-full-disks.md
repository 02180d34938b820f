# Full disks leave a gap in a continuous backup (open)

- **Found by:** independent testing of the operator's tools (model-run).
- **How it shows:** when all three disks fill at about 25 MB/s, spans of 4 to 9 s cannot be restored. The gaps are logged and listed, and later times restore. One run at under 10 MB/s had none.
- **Cause:** a full node releases its retained WAL at once, including the records since the last upload.
- **Not fixed:** a storage node does not know the backup's position, and keeping the WAL would take the space with which compaction frees a full disk. No fix was tried.
- **Test:** `full_disks_leave_no_gap` may fail.
