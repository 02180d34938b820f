# Two backups of the same millisecond overwrote each other

- **Found by:** independent testing of backup (model-run).
- **How it showed:** both exited with 0; one was missing and the other damaged.
- **Cause:** the name was only the time.
- **Fix:** write `NAME/writers/RANDOM`, list, and take another name unless it is the only object. A conditional write would need hard links or a recent S3 feature. Listing before the write failed on a store that creates its bucket with the first object.
- **Test:** `simultaneous_writers_get_distinct_names`.
