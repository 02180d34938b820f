# A live export lost a message ID that was reused just after its expiry

- **Found by:** independent testing (model-run).
- **Symptom:** after the cut-over, up to 200 of 200 retries of `XADD IDMPAUTO` on Redis 8.8 did not return the acknowledged entry ID.
- **Cause:** Redis expires messages in a periodic task, and until then refuses `XIDMPRECORD` for another entry. The script ignored that error.
- **Fix:** that error makes the exporter copy the slot again.
- **Test:** `live_export_notices_a_message_that_its_target_has_not_expired`.
- **Cost:** a copy of the slot for each such reuse.
