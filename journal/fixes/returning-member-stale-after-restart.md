# A restart during a switch back kept a storage node from voting

- **Found by:** independent testing (model-run).
- **Symptom:** a storage process was killed while slots switched back to it after a cancelled drain. Another zone was then lost, and the process restarted with its disk. 683 slots stayed unserved until that zone returned.
- **Cause:** [an earlier fix](cancelled-copy-hides-lost-topology.md#after-a-complete-copy) made a returning former member stale unless it had just been a learner, and a restart loses that role. A stale replica needs an owner to be verified, and the claim needs its vote.
- **Fix:** the disk shows the role: a revoked promise without the departure marker, and records. A cancellation deletes them. Such a slot is unverified, unless its records have a later epoch than the topology.
  The node then ignores its matching mark, which proves the copy but no switch. So a claim still asks all three replicas unless one is recorded as down.
- **Limit:** a node that stops as a learner cannot tell a restored topology from its switch, and neither could one that keeps running (S7). A copy that was cancelled just before its switch is still stale after a restart.
- **Not tried:** recording each switch's epoch in the topology, which should close both limits. It needs a new field, and so would not help before an upgrade is finalized.
- **Tests:** `former_member_that_misses_its_switch_in_a_restart_is_stale_only_without_its_copy`, `former_member_that_restarts_with_its_copy_votes_only_while_a_peer_is_down`.
- **Cost:** S7 includes a stopped learner. After such a restart, all of the node's slots need both peers, or one recorded as down, until an owner has verified them. No format changes.
