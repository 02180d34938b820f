# A node deleted slots for a rolled-back controller

Found by independent testing (model-run). Half of all keys were lost, with intact storage disks.

**Cause.** A starting node dropped every slot that its first topology did not give it.

**Fix.** It refuses to start if it has promised an epoch that the topology lacks. This is a second defence only: it misses controllers that have already issued higher epochs.

**Test.** `topology_older_than_the_disk_is_refused`.

**Cost.** Not measured.

## With `--accept-data-loss` (open)

Independent testing of the operator's tools (model-run) followed the procedure for two lost controller disks. The survivor had missed a scale-out, and 1,998 of 4,000 keys were lost.

**Cause.** The error advised the flag, which disabled the check. The new replicas deleted their slots, and the former ones served them as empty.

**Partial fix.** A node that would delete such a slot refuses even with the flag, and its error no longer advises it. The manual now says to restore a backup.

**Not fixed.** The keys stay unreachable, since no command makes the controllers adopt a node's slots. Former replicas that are given the flag still serve the slot as empty.
Once its epoch has passed the one on the new replica's disk, that node starts and deletes the slot.

**Test.** `keys_survive_a_topology_from_before_their_replicas_moved` requires the refusal, and may fail for the keys.
