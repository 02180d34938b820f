# Updates of hot copies fell behind for minutes

- **Found by:** a run on separate machines, after a restart of all nodes. Updates read 300 to 570 MB/s while 900,000 keys seemed to stay uncopied.
- **Symptom:** one round of updates took 110 to over 200 s instead of 20. One node wrote 1.4 GB in it, for 0.26 GB of new keys.
- **Cause:** the first files of all copies were written together, and so became half dead together. One round rewrote all of them, and the new keys of each slot waited for that.
  The round also used the lists of its start, so it copied keys that had cooled, and ended with enough missing keys for the next. The metric was only set between rounds, which hid its progress.
- **Fix:** a round moves at most a sixteenth of the files' size, from the sparsest ones. Each batch takes the newest lists, and the keys are counted every 5 s.
- **Tests:** `files_that_become_sparse_together_are_rewritten_by_several_updates`, `batch_copies_the_keys_that_were_listed_after_its_plan`.
- **Cost:** after a list has shrunk, its files can exceed twice the keys' size for a few rounds.
