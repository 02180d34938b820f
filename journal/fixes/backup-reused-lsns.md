# An archiver could append a different history after a data loss

- **Found by:** review of the backup reader (model-run).
- **How it showed:** by reading only: after `--accept-data-loss` a slot reuses LSNs that were archived.
- **Cause:** positions were LSNs without epochs.
- **Fix:** the archiver keeps the epoch of each slot's last record, and takes a new snapshot if the best log has another there.
- **Test:** `reused_lsn_is_a_divergence`.
