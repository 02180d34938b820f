# A key named `tercet-export:last-run` was omitted

- **Found by:** independent testing of backups (model-run).
- **Cause:** Markers were matched by prefix.
- **Fix:** They are matched by their exact format.
- **Test:** `only_the_exact_formats_are_markers`.
- **Cost:** not measured.
