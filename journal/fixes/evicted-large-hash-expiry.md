# An evicted large hash never expired

Found by independent testing of residency (model-run). A hash over 1 MiB with a field deadline was still there 30 s after its own deadline.

**Cause.** Expiry left the names of large keys to the loader unless memory was nearly full, but no loader runs for a slot that has finished loading.

**Fix.** Expiry leaves them to the loader only while the scheduler lists the slot as loading.

**Test.** `evicted_hash_with_a_field_deadline_expires_without_an_access`

A table that is kept for a return forgets its partial hashes, whose loads were cancelled (`hash_that_was_loading_when_its_slot_was_lost_is_left_to_expiry`).
