# An unreadable sector prevented every start

Found by independent testing (model-run). The node exited with an I/O error for the manifest, the WAL or `identity`.

**Cause.** Recovery quarantined files only after a checksum error.

**Fix.** It also does so after read errors in five attempts.

**Test.** `unreadable_file_is_quarantined`.

**Cost.** Not measured.
