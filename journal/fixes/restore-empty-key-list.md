# `key = []` in the configuration file restored everything

- **Found by:** independent testing of backup (model-run).
- **How it showed:** by reading: a generated empty list with `--overwrite` replaces every key.
- **Cause:** an empty array became no flag.
- **Fix:** it is refused for `key` and `hash-tag`.
- **Test:** `names_invalid_keys_and_values`.
