# Overwriting an evicted key dropped its `expired` event

Found by independent testing of residency (model-run). SET of 100 evicted keys just after their deadline gave no event.

**Cause.** A SET needs no fetch, and discarded the fingerprint with its passed deadline. Likewise, undoing a script that had only read dropped its events but logged its expiries.

**Fix.** With `expired` events enabled, a write first fetches a key that may have expired. Undoing a script also reverts its expiries, so they happen again.

**Test.** `overwritten_evicted_key_has_its_expired_event`
