# Deleted values of up to 64 KiB kept their space

Found by independent testing of storage (model-run): 930 MiB of runs for 15 MiB of live data.

**Cause.** A delete counted as one key of the slot's mean size.

**Fix.** A probe checkpoints a few slots whose deletes could have freed much, and the sweep continues while they do.

**Not chosen.** Sizes from the block index: they miss values of 1 to 4 KiB, which share a block with small keys. Checkpointing every slot with a delete would rewrite a quiet node once a minute.

**Test.** `deleted_keys_that_are_larger_than_the_others_are_reclaimed`.

**Cost.** About 16 MiB of compaction a minute on a quiet node, and per 64 flushes on a busy one.
