# A storage node in a restart loop was never recorded as down

- **Found by:** independent testing of storage (model-run).
- **How it showed:** claims waited for its promise for as long as the loop lasted.
- **Cause:** each start reported before the silence timer expired.
- **Fix:** four starts at intervals under 4 s count as down. Each registration still cancels an automatic replacement.
- **Test:** `records_storage_node_in_restart_loop_as_down`.
- **Cost:** Not measured.
