# A collection larger than a node's memory stopped the standby

- **Found by:** copying the largest value of each type between nodes of 1 GiB (model-run).
- **Symptom:** the source accepted a hash of 700 MiB. The standby stalled at 573 MiB, and its first copy did not end.
- **Cause:** a call needed all of each key that it changed, while a client's HSET needs one field.
- **Fix:** member updates and deadlines apply to a partial key. A call fetches only the members that it removes, and one more, which starts the key's load or makes it evictable.
  With 2 MiB for keys, 2 of about 45 copies then stalled, the one that was examined with 10,560 `OOM` replies after its large slot was complete. The exporter repeated every call of a batch, and
  the applied ones still fetch their keys, which probably kept the node full. It now repeats each slot's calls from the refused one. No test forces that stall.
- **Test:** `collections_are_updated_without_being_loaded` in `changes/standby_values.rs`.
- **Cost:** a call merges at most 256 removals.
