# A restore stored ACL rules that the previous release cannot read

Found by independent testing (model-run). Before an upgrade was finalized, `--users-and-settings` exited with 0. Old nodes kept a removed user, and could not restart.

**Cause.** Only `ACL SETUSER` checked the cluster version. A restore writes to the controllers directly, and a standby's copy of the users used the same conversion.

**Fix.** That conversion checks each rule, and a restore calls it before it writes a key. Old nodes ignore unknown settings, and the encoding of libraries has no versions.
Keys pass the compute nodes' own gates, except that `RESTORE` drops a stream's `IDMP` state without an error. The loader now follows it with an `XCFGSET` that changes nothing, which the gate refuses.

**Tests.** `users_that_the_previous_release_cannot_read_are_not_restored`, `stream_with_producers_is_refused_before_the_upgrade_is_finalized`

**Cost.** An import of such a stream needs a finalized upgrade.
