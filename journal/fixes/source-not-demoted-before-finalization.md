# Before an upgrade was finalized, no exporter demoted an abandoned source

- **Found by:** independent testing (model-run).
- **Symptom:** at cluster version 6, the exporter exited with 0 after `promote --abandon-source`, and both clusters accepted writes.
- **Cause:** the promoted role named its source only from version 7 on.
- **Fix:** it always does. The previous release's nodes take that role for none, and so accept writes, as they should.
- **Test:** `source_is_demoted_before_an_upgrade_is_finalized`.
- **Cost:** the previous release's tools also see no role, so its exporter ends with an error instead of status 0.
