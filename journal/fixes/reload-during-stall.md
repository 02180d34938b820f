# An owner gave up a slot that it had to reload during a stall

- **Found by:** independent testing of the core (model-run).
- **How it showed:** without controllers, a slot stayed unserved after a 5 s storage stall in which a large transaction was undone.
- **Cause:** the reload waits for the last record's commit, and took a timeout for a fence.
- **Fix:** it waits until the record commits or the slot is fenced.
- **Test:** `slot_that_is_reloaded_during_a_stall_needs_no_controller`.
