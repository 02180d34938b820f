# A stream over 512 MiB ended a restore or an import

- **Found by:** independent testing of migration (model-run).
- **Cause:** It was one RESTORE.
- **Fix:** It is written by commands, which restarts its consumers' idle times.
- **Failed attempt:** `XCLAIM FORCE KEEPDELETED` creates no pending ID for a deleted entry, so such an entry is added and deleted again.
- **Test:** `imports_a_stream_that_restore_cannot_take`.
- **Cost:** not measured.
