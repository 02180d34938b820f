# A replica served the wrong output of its own flush

- **Found by:** independent review (model-run) of [the change that caused it](../one-read-misses.md).
- **Symptom:** a changed value under a valid checksum in one running replica's run file was returned by GET. A changed bit in a list of sections could make a key old or absent.
- **Cause:** a slot stayed confirmed through flushes and compactions, whose only check was a second run of the same code. Lists of sections and directory entries had no checksum in memory.
- **Fix:** a new section's keys need a second replica until a peer's digests have agreed, and those structures have checksums. [The design](../confirmed-sections.md) has the options and the cost.
- **Tests:** `wrong_output_of_a_flush_is_not_served`, `wrong_value_under_a_valid_checksum_is_not_confirmed`, `key_that_both_computations_have_lost_is_unconfirmed`, `section_list_that_was_damaged_in_memory_is_detected`.
