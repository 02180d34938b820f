# Data after a file's end, and a duplicate long key, were ignored

- **Found by:** independent testing of migration (model-run).
- **Cause:** Nothing checked for them.
- **Fix:** The input must end with the file, and EXISTS precedes each batch.
- **Test:** `refuses_trailing_data_and_a_duplicate_long_key`.
- **Cost:** not measured.
