# A resumed export replaced a newer file

- **Found by:** checking which tools have a test that pauses, replaces and resumes them.
- **How it showed:** the paused `export --rdb` renamed its file over that of a later run. It can lack writes from before that run, which had reported success.
- **Cause:** the rename was unconditional.
- **Fix:** the export fails if the path has got another file since its start.
- **Limit:** a pause between that check and the rename still replaces the file.
- **Test:** `resumed_export_does_not_replace_a_newer_file`.
- **Cost:** of two overlapping exports to one path, the one that ends later fails.
