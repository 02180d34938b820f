# A former member took a restored topology for its switch, and outvoted a write

- **Found by:** independent testing (model-run).
- **Symptom:** a slot left a storage node, which later copied it again. All controllers were then restored to a state from before the departure, and new epochs passed those on the disks.
  The node voted with its copy, together with a lagging replica, and a write that both lacked was lost.
- **Cause:** in both a real switch and that topology, a learner is suddenly a member in a higher epoch. The node assumed the switch.
- **Fix:** in the batch that starts a copy, the leader records the highest assigned epoch for the learner and its slots. New epochs do not change that entry. A membership begins with a higher epoch, which the node promises.
  So an entry below the node's last promise belongs to the membership that has ended, and the slot is stale. A recorded return votes like any other member, however often the node restarts.
- **Rejected:** recording each switch, which would send the list to every node five times a second during a rebuild. A command of the state machine, which could not be used before the upgrade is finalized.
  One epoch for each node, which a later copy of another slot would raise.
- **Limit:** a node that was down for the whole time in which the slot left it has no evidence. [The controllers detect that loss](copied-controller-file.md) only if one's file was copied to the others.
- **Tests:** `learner_does_not_outvote_a_write_in_a_restored_topology` (a lagging retained replica, and up to two restarts), `former_member_with_a_copy_votes_only_if_the_topology_shows_its_return`,
  `topology_has_the_epoch_of_each_copy_until_its_slots_leave`.
- **Cost:** one key in the topology, with under 10 bytes for each copied range, which the previous release ignores.
- **Upgrade:** a leader of that release records nothing. Treating that as a restored topology kept slots unserved while a zone was down, so a missing entry counts only from cluster version 7.
  The loss remains possible in a topology from before that. A copy that such a leader started, and that switches after the finalization, is stale until its owner has verified it.
