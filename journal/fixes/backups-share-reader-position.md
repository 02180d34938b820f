# Two continuous backups with the same path shared one position

- **Found by:** independent testing (model-run).
- **How it showed:** two machines backed up to equally named local directories. One command was stopped for 50 s, and got a gap.
- **Cause:** the position's name was a hash of the path, so the running command advanced it for both.
- **Fix:** the name also depends on a random ID of the location. It is the high half of each backup's writer ID, which the next backup inherits, so the format is unchanged and retention has no further object to keep.
- **Test:** `each_location_has_one_reader_name_although_their_paths_are_equal`.
- **Cost:** two listings for each new backup.
