# A cut-over lost a write that arrived during WAIT

- **Found by:** independent testing of migration (model-run).
- **Cause:** The last read of the log came first.
- **Fix:** The log is read again after WAIT, and after the deletion of the markers.
- **Test:** `refuses_late_changes_and_a_disconnected_replica`.
- **Cost:** not measured.
