# A transaction that took over 20 s to send always failed

- **Found by:** independent testing of backups (model-run).
- **Cause:** The reply timeout ran during the send.
- **Fix:** Progress in sending restarts it.
- **Test:** `slow_request_times_out_only_without_progress`.
- **Cost:** not measured.
