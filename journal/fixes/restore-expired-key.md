# `restore --overwrite` deleted a live key whose backed-up version had expired

- **Found by** review of the fix in [migration-tool-clock.md](migration-tool-clock.md) (model-run), before any release.
- **Cause.** That fix left expiry to the cluster, so the restore wrote an expired key over the live one, and both were gone.
- **Fix.** The restore leaves out what has expired at its start, by the cluster's clock.
- **Test.** `backup::snapshot::expired_key_of_a_backup_does_not_replace_a_live_one`.

A stream that is written in parts keeps a deadline one day later until its last command, since an expiry in between ended the restore.
