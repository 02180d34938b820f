# A client that closed without reading lost its PUBLISH and later commands

- **Found by:** independent review (model-run) of [the fix that caused it](stale-metadata-without-controllers.md).
- **Symptom:** 2 to 26% of the pipelines `SELECT 0`, `PUBLISH`, `INCR` were not executed.
- **Cause:** the first reply provoked a reset. The node read ahead while PUBLISH waited, and the read's error ended the session.
- **Fix:** during a confirmation, a reset only ends the input, as a half-close does. A wait of 150 ms still discards the requests.
- **Test:** `pipeline_executes_although_its_client_closes_during_a_confirmation`.
- **Failed attempt:** the first fix applied to every wait. Independent review (model-run) showed that a reset connection's SET behind a lock or a script of
  under 150 ms then overwrote a later acknowledged SET, which c671c9f discarded. Test: `reset_discards_a_write_behind_a_short_wait`.
  A write behind a confirmation [had the same fault](reset-write-overwrites-newer.md).
- **Notes:** CI found that the same wait made CLIENT LIST omit its own request from `qbuf`. Test: `conformance::tcl_introspection`.
