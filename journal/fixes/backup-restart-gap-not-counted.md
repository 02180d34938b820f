# A gap from an outage of the backup command raised no alert

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** the log expired before the restart, and `tercet_controller_backup_gaps` stayed 0.
- **Cause:** a failed continuation was only logged.
- **Fix:** it counts as a gap. Independent testing found that a second such gap left the metric at 1, so each command now continues the stored count.
- **Test:** `restarted_archiver_does_not_continue_a_log_that_has_lost_its_last_record`.
