# Controllers and nodes never caught up with large libraries

- **Found by:** independent testing of assumptions about dependencies (model-run).
- **How it showed:** a follower stayed behind for good, and a resumed node kept accepting a deleted user.
- **Cause:** requests and deltas were limited by count, and their timeouts ignored their size.
- **Fix:** requests end at 1 MiB and get time for their bytes. Over 4 MiB of deltas are replaced by a snapshot, and arriving bytes count as contact.
- **Test:** `limits_append_request_by_bytes`, `offers_snapshot_in_place_of_many_large_deltas`.
- **Cost:** Not measured.
