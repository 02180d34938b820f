# RENAME of a large key made an export's target fail over

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** with 8 million members, the target failed over twice, and all slots lagged by 90 s.
- **Cause:** a record, or a fetched key, is written by one script call of any length.
- **Fix:** above 500,000 elements the slot is copied again, in calls of 1 MiB. The first version counted effects, and independent testing found that it missed lists.
- **Test:** `renamed_large_{set,list}_is_written_in_several_calls`.
- **Cost:** the copy of the slot's other keys, during which the target has only a part of them.
- **Follow-up:** the fix discarded the slot's marker, so each such copy logged "the target has lost writes". The marker
  is now kept for that comparison, and the test checks the log.
