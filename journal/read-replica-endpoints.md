# Endpoints of read replicas

**Problem.** Libraries send reads only to nodes that the cluster lists as replicas of a slot's primary. A successor held half of each of two other nodes' slots, and a replica in Redis Cluster has exactly one primary.

## One port or one for each primary

| Option | Result |
|---|---|
| List the existing `--replica-listen` port under every primary that the node follows | My first choice, because it needs no new port and halves the connections. Keyed reads would work in the libraries that use `CLUSTER SLOTS`. It was dropped before it was built: GLIDE marks every slot as scanned for which an address is listed, and Lettuce scans a primary through one of its replicas, so `SCAN` would lose keys |
| A configured port for each primary | The flag of the controllers would do nothing by itself, and zones of unequal size need more ports than anyone would have configured |
| **A port for each primary, opened when needed** | Chosen. `--follower-ports` bounds them for a firewall |

The primary's own replica port stays listed. GLIDE's plain `AZ_AFFINITY` considers only replicas, so it would otherwise leave the owner's zone for a third of the slots.
