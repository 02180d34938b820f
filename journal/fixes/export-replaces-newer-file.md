# A resumed export replaced a newer file

- **Found by:** checking which tools have a test that pauses, replaces and resumes them.
- **How it showed:** the paused `export --rdb` renamed its file over that of a later run. It can lack writes from before that run, which had reported success.
- **Cause:** the rename was unconditional.
- **Fix:** the export fails if the path has got another file since its start.
- **Second fix:** a pause between that check and the rename still replaced the file. Before its own rename, an export now removes the temporary files of all other exports to that path, so their renames fail.
  One whose file is created after that also reads the cluster later, and is the newer one.
- **Tests:** `resumed_export_does_not_replace_a_newer_file`, `rename_of_a_resumed_export_fails_after_a_newer_export`.
- **Cost:** of two overlapping exports to one path, the one that ends later fails. If they end at the same moment, both can.
