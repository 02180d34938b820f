# Sparse files kept a node from starting on a full disk

Found by the promise check, and repeated by independent testing (model-run), after `cp --sparse=always`.

**Cause.** The start failed if it could not allocate a file's holes, and `spare` consisted of zeros, so its copy took no space.

**Fix.** A WAL segment's holes are allocated when it is opened for writing, and a failure only blocks the batch. `spare` has other bytes. A snapshot's installation or a slot's removal that finds no WAL space is also retried; it used to end the process.

**Tests.** `node_with_sparse_files_starts_without_free_space`, `removal_of_slots_waits_for_space_in_the_wal`.
