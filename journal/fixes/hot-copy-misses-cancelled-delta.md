# A popped list element returned from a hot copy

**Found by** independent testing (model-run), before any release. The engine's model check then showed it at seed 544, beyond its default of 200 seeds.

**Symptom.** RPUSH was flushed and copied, RPOP was flushed, and a merge joined both sections. After a restart, the compute node loaded the list with the popped element.
A second RPOP then logged a pop with a wrong length, and the key became unreadable. All three replicas had done the same, so they confirmed each other.

**Cause.** The read rule assumed that a section which spans the copy's LSN has a filter entry for each key that was changed in it. The reducer cancels a push against a pop, and leaves none.

**Fix.** The rule no longer depends on what a merge has written. Each entry stores the end of the last section with a relative delta of its key, and a spanning section must begin at or after that.
Strings, hashes, sets and sorted sets have only idempotent effects, so any section but the slot's first may span their LSN.

**Test.** `push_and_pop_that_a_merge_has_cancelled_outdate_the_copy`.

**Cost.** 8 bytes for each copied key. A list, stream or document that was changed shortly before an update costs a normal read until the next one.
