# A trim with ACKED gave an export's target other stream metadata

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** the target had a higher `max-deleted-entry-id` and no `lag`. A later XSETID to a lower ID ended the export with status 1.
- **Cause:** such a trim is logged as deletions and a restoration of the metadata. The export sent XDEL and XSETID, which ignores `MAXDELETEDID 0-0`.
- **Fix:** those deletions become XTRIM. If the entry is not the oldest, the slot is copied again.
- **Rejected:** `MAXDELETEDID 0-1`, which is inexact, and writing the stream whole in one call, which can block the target.
- **Test:** `trim_of_acknowledged_entries_keeps_the_maximum_deleted_id`.
- **Cost:** while trims keep skipping unacknowledged entries, the slot is copied repeatedly. With 100,000 entries, that raised the lag from 0.2 s to at most 0.9 s (one run of a debug build).
