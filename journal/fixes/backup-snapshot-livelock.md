# A continuous backup repeated its snapshots without end

- **Found by:** independent testing of backup (model-run).
- **How it showed:** 1.4 GiB uploaded in 100 s, with no backup, log line or exit.
- **Cause:** a finished slot became pending again when its log expired, and progress was compared with the previous attempt.
- **Fix:** a slot that has reached its target stays complete for the round. The next increment takes the new snapshot, and reports the gap.
- **Test:** `expired_log_restarts_only_an_incomplete_slot`.
