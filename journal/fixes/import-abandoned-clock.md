# No key expired after an importer was killed

- **Found by:** review of the code (model-run).
- **Cause:** Only that process released the clock.
- **Fix:** The next import or restore releases it.
- **Test:** `next_import_releases_the_clock_of_a_killed_importer`.
- **Cost:** not measured.
