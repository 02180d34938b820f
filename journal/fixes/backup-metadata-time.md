# `--time` restored older libraries, users and settings

- **Found by:** independent testing of backup (model-run).
- **How it showed:** a key written by version 2 of a library came back with version 1.
- **Cause:** the map was sampled once per upload.
- **Fix:** a task watches the topology and records each change with its time of arrival.
- **Test:** `changes_between_two_uploads_keep_their_times`.
