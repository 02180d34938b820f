# A script on N cold streams needed 2^N attempts

Found by independent testing of residency (model-run). With 12 streams of 1.2 MB it had no success in 545 attempts.

**Cause.** XADD, LSET and similar changes of large values have no undo record, so the undo at stream k evicted the streams before it.

**Fix.** A rollback that precedes a retry demands the keys that it evicts. The same script succeeds after 12 refusals.

**Rejected.** Undo records for appends would leave out trimming, consumer groups, LSET and RENAME.

**Test.** `undone_script_does_not_lose_the_streams_that_it_has_loaded`
