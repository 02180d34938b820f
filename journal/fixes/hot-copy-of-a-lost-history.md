# A hot copy outlived the history that it was made from

**Found by** independent testing (model-run), before any release.

**Symptom.** All three data directories were restored over their newer files, and the loss was accepted. After further writes and a restart, reads returned the lost history's values.

**Cause.** Recovery ignored an index that was ahead of its slot, but kept its file for the other slots. The next recovery accepted it, since new writes had reached its LSN.

**Fix.** Recovery durably removes each file with a section that is ahead of its slot, by generation or LSN.

**Test.** `copy_of_a_lost_history_is_not_recovered_once_its_lsn_is_reached_again`.

**Cost.** A crash between a flush and its manifest can discard a file's copies. An earlier release ignores these files, so delete them if one has run on a restored directory.
