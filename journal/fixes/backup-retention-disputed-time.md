# `--retention` deleted current backups while two zones' clocks were tied

- **Found by:** searching for other uses of [disputed times](restore-disputed-time.md).
- **How it showed:** with one zone down and the command in a zone that was a day ahead, `--retention 1h` deleted a backup of a second before.
- **Cause:** neither the current time nor that of a backup's last increment was checked for a dispute.
- **Fix:** nothing is deleted during a dispute. A backup that ends in one is kept until its last undisputed time has expired too. One without any such time is still judged by its disputed one.
- **Test:** `retention_deletes_nothing_by_a_disputed_time`.
- **Cost:** the deletion waits for the next snapshot.
