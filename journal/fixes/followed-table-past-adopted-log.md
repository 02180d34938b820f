# A claim took a followed table with a record that it had not adopted

- **Found by:** independent testing (model-run).
- **Symptom:** when another bug made a claim adopt a log that lacked a committed record, the new owner served a table that differed from its log.
- **Cause:** a table one record past the adopted position was accepted, on the assumption that this record is the claim's `EpochStart`.
- **Fix:** that record's epoch must be above the adopted one. Otherwise the table is dropped, and the slot is loaded from storage.
- **Tests:** `table_is_taken_only_at_the_adopted_position`, `record_after_the_adopted_position_must_start_a_higher_epoch`.
- **Cost:** none.
