# A standby served and promoted half-copied slots

- **Found by:** a review of the documents (model-run).
- **Symptom:** existing keys read as absent during a copy, and `promote --abandon-source` made that permanent with status 0.
- **Cause:** only the exporter looked at the marker.
- **Fix:** a read of a key checks its slot's marker, and gets `LOADING` unless that has a position. The promotion fails unless it has `--accept-incomplete-slots`.
- **Test:** `incomplete_slots_are_neither_read_nor_promoted` in `changes/standby.rs`.
- **Cost:** a read on a standby looks up one more key, and waits for the slot's uncommitted records. Speed was not measured.

## Listings, backups and exports

- **Symptom:** SCAN, KEYS, DBSIZE, a backup and an export omitted the missing keys without an error.
- **Cause:** a listing skips empty slots and scans foreign ones in storage, and the log reader ignored the markers.
- **Fix:** on a standby, a listing skips no slot, and reads a marker that is not resident from storage. For a backup or an export, a snapshot without a complete marker is an error, and a record that begins a copy is a gap.
- **Rejected:** a refusal only at the restore. The backup would have reported success, and a slot that no exporter has reached has no marker to show it.
- **Tests:** `listing_of_an_incomplete_standby_is_refused`, `scan_of_another_nodes_incomplete_slot_is_refused`.
- **Cost:** a standby's DBSIZE visits every slot, and a continuous backup of it stands still while a slot is copied in parts. A backup looks at each effect's key. Speed was not measured.
