# A step of the storage clocks ended an epoch at a much later reconnection

- **Found by:** independent testing of [an earlier fix](frozen-clock-short-ttl.md) (model-run).
- **How it showed:** 10 s after all clocks stepped 3 s ahead, one reconnection gave writes `UNKNOWNOUTCOME`. Without controllers, the slots stayed unavailable.
- **Cause:** each slot's next LSN counted as misdated, for a command that was executing. For an idle slot, that lasted until the next reconnection.
- **Fix:** from 250 ms after the jump, only records that exist and are uncommitted count.
- **Test:** `earlier_clock_step_ends_no_epoch_at_a_reconnection`.
