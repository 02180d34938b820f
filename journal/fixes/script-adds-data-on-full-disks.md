# Scripts added data during DISKFULL

Found by an independent review of the fixes for full disks (model-run). A script that deleted a key and then set one was accepted until no space was left, and its slots then refused reads and deletes.

**Cause.** A script's commands were checked only until its first write. Exhausted replicas took each such record, because its commit waited for them.

**Fix.** A transaction or script that has added data is undone if its slot is full when it ends. An exhausted replica gives at most half of its spare space to such records, so that it can still compact.

**Test.** `rename_and_script_that_adds_data_are_refused_on_full_disks`.
