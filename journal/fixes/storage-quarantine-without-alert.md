# Damage that was found at a start raised no alert

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** a node quarantined its files and rebuilt them, and every metric of `TercetDiskErrors` stayed 0.
- **Cause:** recovery only logged it, as it did for a lost identity and for missing synced data.
- **Fix:** all three count in `io_errors_total`.
- **Test:** `corrupt_manifest_is_quarantined_until_node_is_rebuilt`.
- **Cost:** none.
