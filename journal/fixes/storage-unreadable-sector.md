# An unreadable sector prevented every start

Found by independent testing (model-run). The node exited with an I/O error for the manifest, the WAL or `identity`.

**Cause.** Recovery quarantined files only after a checksum error.

**Fix.** It also does so after read errors in five attempts.

**Test.** `unreadable_file_is_quarantined`.

**Regression.** Simulator seed 940052795 quarantined an intact disk after five transient errors in four files. The errors are now counted for each file:
`transient_read_errors_of_different_files_are_retried`.

**Cost.** Not measured.
