# An interrupted replace-controller left a joint configuration

- **Found by:** independent testing of the controllers (model-run).
- **How it showed:** the group kept four members, and the next failure had no leader.
- **Cause:** the session owned openraft's two-step change, and nothing completed its second step.
- **Fix:** the change has its own task, and every leader ends a joint configuration that it finds.
- **Test:** `replacement_continues_after_its_command_is_interrupted`.
- **Cost:** Not measured.
