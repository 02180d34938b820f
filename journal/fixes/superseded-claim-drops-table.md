# A claim that got a new epoch lost its followed table

- **Found by:** the simulator's check of discarded keys.
- **Symptom:** a slot got another epoch while its claimant read the last records. The next claim served it cold.
- **Cause:** the cancelled read still took the table when its answer arrived, and its result was discarded.
- **Fix:** it leaves the tables of cancelled claims alone.
- **Limit:** a table that was taken before the cancellation, and waits for the other slots of its read, is still lost.
- **Test:** `claim_that_gets_a_new_epoch_keeps_the_table_that_it_was_catching_up`.
- **Cost:** none.
