# A restart or crash of the archiver left times that could not be restored

- **Found by:** independent testing of earlier defects (model-run).
- **How it showed:** after SIGTERM or SIGKILL and a new start 3 s later, `--time` in between was refused.
- **Cause:** a new command never continued the previous backup.
- **First fix:** a command that stopped left a checkpoint and gave up its reservation. That could not cover a crash: the old writer may only be paused, and its late manifest would replace the successor's.
- **Fix:** a checkpoint precedes every manifest, and the next command adds its increments in a subdirectory of its own until its snapshot has ended. The two share no object, so nothing is fenced. Deleting the old reservation was rejected, because it ends a healthy second archiver.
- **Limit:** log that the storage nodes have already dropped cannot be archived. Retaining it for an absent archiver would fill their disks. Such times are refused clearly.
- **Tests:** `restart_leaves_no_gap`, `crash_leaves_no_gap`, `paused_archiver_does_not_damage_the_continuation_of_its_backup`.
- **Cost:** one more upload per increment, which replaces an earlier one.
