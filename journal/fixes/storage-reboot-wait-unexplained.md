# Nothing said that an outage was the wait after a reboot

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** `/ready` said "catching up", and the runbook's row for the status led to `--accept-data-loss`.
- **Cause:** the report did not distinguish an unconfirmed disk from a damaged one.
- **Fix:** it has a field for that, which the status and `/ready` show.
- **Test:** `status_and_readiness_explain_the_wait_after_a_reboot`.
- **Cost:** one byte in each report.
