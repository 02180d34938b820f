# A restart during a switch back kept a storage node from voting

- **Found by:** independent testing (model-run).
- **Symptom:** a storage process was killed while slots switched back to it after a cancelled drain. Another zone was then lost, and the process restarted with its disk. 683 slots stayed unserved until that zone returned.
- **Cause:** [an earlier fix](cancelled-copy-hides-lost-topology.md#after-a-complete-copy) made a returning former member stale unless it had just been a learner, and a restart loses that role. A stale replica needs an owner to be verified, and the claim needs its vote.
- **Fix:** the disk shows the role: a revoked promise without the departure marker, and records. A cancellation deletes them. Such a slot is unverified, unless its records have a later epoch than the topology.
- **Limit:** a copy that was cancelled just before its switch is still stale after a restart. The copy alone proved no switch, which [could lose writes](learner-votes-in-restored-topology.md).
- **Tests:** `former_member_that_misses_its_switch_in_a_restart_is_stale_only_without_its_copy`, `learner_that_restarts_during_its_switch_votes_after_the_loss_of_another_zone`.
- **Cost:** none. No format changes.
