# Backups waited for a stalled disk

- **Found by:** independent testing of backup (model-run).
- **How it showed:** 77 waits of 30 s in 80 backups, of which 8 failed.
- **Cause:** the stalled node answers probes from memory, and the choice of a replica ignored `is_down`.
- **Fix:** such nodes come last, and a read ends when its node is recorded as down.
- **Test:** `selection_avoids_stalled_and_lagging_replicas`.
