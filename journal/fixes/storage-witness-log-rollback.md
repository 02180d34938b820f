# The loss of a witness log's tail was not detected

Found by independent testing (model-run). 820 acknowledged writes were lost while the partner was down.

**Cause.** The disk mark covered only the main WAL.

**Fix.** The mark in memory includes the end of the witness log.

**Test.** `disk_without_its_witness_log_is_not_current`.

**Cost.** Not measured.
