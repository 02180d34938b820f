# A rollback, or a restarted archiver, continued a log that had lost its position

- **Found by:** review of the fix in [export-reused-lsns.md](export-reused-lsns.md) (model-run).
- **How it showed:** after `--accept-data-loss`, `export --from-lsn-file` omitted new writes, and a continued backup restored a lost one for a time after the loss.
- **Causes:** the LSN file had no epochs. And epochs were compared only with the replicas' history, which the next takeover prunes.
- **Fix:** the file has epochs. Each record must have its predecessor's epoch, unless it starts one. A new process reads the record at its stored position again, if no history covers it.
- **Rejected:** reading that record again in every round. For an idle slot that is a pass over the whole WAL after each takeover, in which other slots' logs can expire.
- **Not covered:** the file has no epochs before cluster version 5.
- **Tests:** `rollback_copies_a_slot_whose_lsns_are_reused_after_a_data_loss`, `restarted_archiver_does_not_continue_a_log_that_has_lost_its_last_record`.

## After the record has expired

- **Symptom:** a second epoch that started exactly after a stopped reader's position hid the loss, once the record before it had left the WAL.
- **Cause:** a position that could not be verified counted as valid, since a gap for each would hit every idle slot after an ordinary takeover.
- **Fix:** a node that accepts a data loss first stores the highest epoch at the controllers. A position up to that epoch, which no history covers, must be verified in every round, and is otherwise a gap.
- **Rejected:** the previous epoch in each epoch's first record, which is a new record format. A longer history only moves the limit, and enlarges every probe.
- **Test:** `loss_of_a_delivered_record_is_a_gap_after_its_replacement_has_expired`.
- **Cost:** after a data loss, the next takeover of an idle slot can be a gap although that slot lost nothing. The previous release ignores the key.
