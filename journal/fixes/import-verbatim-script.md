# A replicated EVAL gave keys a TTL that was too short

- **Found by:** independent testing of migration (model-run).
- **Cause:** It ran on the stopped clock.
- **Fix:** It ends the import.
- **Test:** `refuses_writes_that_it_cannot_apply`.
- **Cost:** not measured.
