# A failover just after an export's cut-over revived its markers

- **Found by** independent testing of the operator's tools (model-run).
- **Symptom.** A later export without `--overwrite` took the markers for an unfinished cut-over, and overwrote 73 of 100 client writes.
- **Cause.** The exporter waited for the target's replicas before it deleted its keys, but not after.
- **Fix.** It waits after deleting the markers, and again after the run keys.
- **Test.** `import::export_cut_over::cut_over_fails_if_a_replica_misses_the_deletion_of_the_markers`.
