# FLUSHALL stalled replica reads

- **Found by** independent testing (model-run).
- **Symptom.** All replica reads of a node took 0.9 s after FLUSHALL of 510 MB.
- **Cause.** The thread that advances followed tables to a read index freed the old table itself.
- **Fix.** The old table becomes garbage of the new one, like an owner's.
- **Cost.** None.
- **Test.** `cleared_table_is_not_freed_by_the_thread_that_advances_it`.
