# Trusting a disk without a restart

**Problem.** After a loss of power, one machine that stays down makes its peers wait, since none can prove that its disk is current. The only remedy was
`--trust-disk`, which means editing a pod or a unit during an outage. Left in place, the flag also trusts every later disk.

| Option | Verdict |
|---|---|
| A replicated command that names nodes | The controllers can be the ones that wait, and then nothing commits |
| Name an address, or a disk's UUID and boot count | A restored copy has the same address and UUID, and can reach the same count |
| A marker file in the data directory | Needs access to each machine, and a snapshot would copy it |
| **Call the process, and name its random ID** | Chosen. A process opens one disk, nothing is stored, and a restart voids the name |

The status prints the whole command, and names only disks whose trust would serve a slot. Without a leader, `tercet status` asks each controller directly.
If the missing machine had both roles the operator runs the command twice, because storage nodes open their disks only once a controller leads.

A storage node that took part in `tercet recover-replicas` offers no ID in that run. Its disk can be current and still lack the records of the node that it replaces.
