# A cut-over ignored a replica whose link was down

- **Found by:** independent testing of migration (model-run).
- **Cause:** INFO lists only connected replicas.
- **Fix:** They are counted in CLUSTER NODES.
- **Test:** `refuses_late_changes_and_a_disconnected_replica`.
- **Cost:** not measured.
