# `--overwrite` kept the keys of a rehearsal

- **Found by:** independent testing of migration (model-run).
- **Cause:** It adopted the old markers.
- **Fix:** It replaces every marker.
- **Test:** `overwrite_ignores_the_markers_of_a_stopped_export`.
- **Cost:** not measured.
