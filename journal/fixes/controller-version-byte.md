# A damaged version byte stopped a controller

- **Found by:** independent testing of the controllers (model-run).
- **How it showed:** the controller exited with "Manual upgrade required" at each start.
- **Cause:** redb reports that byte as `UpgradeRequired`, which did not count as corruption.
- **Fix:** it does now, so the file is renamed and copied from the peers.
- **Test:** `opens_file_with_damaged_version_byte_as_empty`.
- **Cost:** Not measured.
