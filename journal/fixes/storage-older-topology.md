# A node deleted slots for a rolled-back controller

Found by independent testing (model-run). Half of all keys were lost, with intact storage disks.

**Cause.** A starting node dropped every slot that its first topology did not give it.

**Fix.** It refuses to start if it has promised an epoch that the topology lacks. This is a second defence only: it misses controllers that have already issued higher epochs.

**Test.** `topology_older_than_the_disk_is_refused`.

**Cost.** Not measured.

## With `--accept-data-loss`

Independent testing of the operator's tools (model-run) followed the procedure for two lost controller disks. The survivor had missed a scale-out, and 1,998 of 4,000 keys were lost.

**Cause.** The error advised the flag, which disabled the check. The new replicas deleted their slots, and the former ones served them as empty.

**First attempt.** A node that would delete such a slot refuses even with the flag, and its error no longer advises it.

The keys stayed unreachable, and former replicas with the flag still served the slot as empty. Once its epoch had passed the one on the new replica's disk, that node deleted the slot.

**Fix.** `tercet recover-replicas`, or the first node that finds a lost epoch, stores a key in the topology. While it exists, starting storage nodes
store a list of their slots and wait. The command gives each slot the copy with the highest promise in each zone. Only members promise, and each replica change
has a new epoch, so that is the zone's last member, and every committed record is again on two replicas. A zone without a copy gets an empty replica. The nodes therefore
discard their marks, as in a reboot, and the first claim needs all three. The epoch counter skips 65,536 values, for epochs that no listed disk has seen.

**Rejected.** Choosing without an operator. The controllers cannot know how many nodes they have forgotten, and a former replica that was down still has an old copy.

**Limits.** The Raft command needs cluster version 5. An operator who skips the command and starts the compute nodes first can still hide the loss behind new epochs.

**Tests.** `keys_survive_a_topology_from_before_their_replicas_moved`, `recovers_replicas_without_one_storage_node`, `selects_last_member_of_each_zone_once_two_zones_have_each_slot`.

**Cost.** One Raft command and one subcommand. Nothing in normal operation.

## After new epochs, and after another restart

**Cause.** Each start of a compute node takes an epoch, even while no storage node runs. Enough of them hid the loss: the former replicas served the slots as empty, and the new ones deleted them.
Separately, a node refused `tercet trust-disks` only in the run in which it took part in the recovery.

**Fix.** A member of a served slot that finds it deleted on its disk starts the recovery too, whatever the epochs say. A starting node keeps a slot that is not its own until that slot has been claimed.
The refusal of trust is stored in the identity file until every slot is verified, and covers `--trust-disk`. The last release ignores the added field.

**Rejected.** Starting the recovery for any promise after the last served epoch. A power loss during a replica switch leaves such a promise in a healthy cluster, whose nodes would then wait for an operator.

**Limit.** A node that was replaced while it was down has deleted nothing, so [the controllers detect the loss too](copied-controller-file.md).

**Tests.** `keys_survive_new_epochs_before_the_recovery`, `recovered_replica_is_not_trusted_after_another_restart`.
