# A standby served and promoted half-copied slots

- **Found by:** a review of the documents (model-run).
- **Symptom:** existing keys read as absent during a copy, and `promote --abandon-source` made that permanent with status 0.
- **Cause:** only the exporter looked at the marker.
- **Fix:** a read of a key checks its slot's marker, and gets `LOADING` unless that has a position. The promotion fails unless it has `--accept-incomplete-slots`. SCAN and KEYS still list what has arrived. Their traversal skips empty slots, scans foreign ones in storage and cannot fetch a value, so the same check does not fit it, and no other was built.
- **Test:** `incomplete_slots_are_neither_read_nor_promoted` in `changes/standby.rs`.
- **Cost:** a read on a standby looks up one more key, and waits for the slot's uncommitted records. Speed was not measured.
