# Endpoints of read replicas

**Problem.** Libraries send reads only to nodes that the cluster lists as replicas of a slot's primary. A successor held half of each of two other nodes' slots, and a replica in Redis Cluster has exactly one primary.

## One port or one for each primary

| Option | Result |
|---|---|
| List the existing `--replica-listen` port under every primary that the node follows | My first choice, because it needs no new port and halves the connections. Keyed reads would work in the libraries that use `CLUSTER SLOTS`. It was dropped before it was built: GLIDE marks every slot as scanned for which an address is listed, and Lettuce scans a primary through one of its replicas, so `SCAN` would lose keys |
| A configured port for each primary | The flag of the controllers would do nothing by itself, and zones of unequal size need more ports than anyone would have configured |
| **A port for each primary, opened when needed** | Chosen. `--follower-ports` bounds them for a firewall |

The primary's own replica port stays listed. GLIDE's plain `AZ_AFFINITY` considers only replicas, so it would otherwise leave the owner's zone for a third of the slots.

The scan was confirmed later: before follower ports passed `SCAN` to their primary, GLIDE's scan was incomplete, and Lettuce's found 26 to 45 of 60 keys.

## Who follows

A node's two successors follow all of its slots, and of those that it will get. With equal zones, the successors form triples, so each node follows two shares.
A failed follower is not replaced: another node of its zone would have to load three more shares just when disks and memory are short, and the node is usually back first.

The second share at first had the priority of the first. Followed keys get at most half of the memory and hot keys up to 45%, so the flag could have halved what a takeover finds.
Tables that are followed only for reads now get memory and disk reads last.

## Slow replicas

One signal covers slow links, slow storage and a starved process: the least latency of the node's replica reads in each 50 ms. The mean would have reacted to one client's long pipeline.

The first version also unlisted a replica that its own reads had overloaded, unless the primary was saturated. That check comes too late, since the primary is idle until it gets the flood.
With 30,000 costly reads per second from one zone, at about twice one event loop's capacity (one run each, development builds):

| | Reads served per second | The owner's write p50, ms |
|---|---|---|
| Unlisted | 14,500 | 74 to 90 |
| Stays listed if its CPU is 75% busy and a third of its commands are replica reads | 13,000 | 1.8 to 2.0 |

## Libraries with a silent node

Six compute nodes, and one stopped with SIGSTOP. Each client reads 12 keys every 50 ms, with the timeouts of `docs/clients.md`. The cells are the longest gap between successful reads of a key,
in seconds, in three runs. A library that takes turns among replicas also succeeds on the other two, so its gap understates the time until its last error.

| Library | From replicas | From primaries |
|---|---|---|
| GLIDE with `AZ_AFFINITY`, and a new client after a timeout | 0.4, 0.3, 0.4 | 0.3, 0.3, 0.4 |
| redis-py | 0.7, 0.7, 0.7 | 0.6, 0.6, 1.0 |
| ioredis 6 | 0.3, 0.3, 0.4 | 0.4, 0.4, 0.5 |
| node-redis | 0.3, 0.3, 0.4 | 0.3, 0.3, 0.4 |
| go-redis with `ReadOnly` | 0.3, 0.4, 0.4 | 0.4, 0.5, 0.6 |
| Lettuce 7.9 | 0.3, 0.4, 1.1 | 1.1, 0.9, 1.1 |

Without a new client, GLIDE did not leave the node within 15 s, with or without replicas. Its source waits for the map of every node that it has sampled. With zone affinity, the clients in the silent node's zone lose the reads of three shares instead of one.

## What went wrong

| Symptom | Cause | Fix |
|---|---|---|
| redis-rs answered nothing for 60 s after a storage outage, in three of three runs | The node had closed the idle connections to its follower ports too. Each cost the library a retry, and its pause doubles with each | Those stay open |
| An idle GLIDE client's burst of writes after a crash was reordered in 5 of 9 runs | It sends each write to a random endpoint. The new owner executes a late write that is alone on its connection, and now had four connections | Only on its first port. No reordering in 30 runs |
| With few `--follower-ports`, a `SCAN` through a replica could continue on another primary, and miss keys without an error. Found by reading | A drained primary's port went to the next one at once | A port is reused after 30 minutes, the longest pause of a scan |
| A listed port refused connections after a partition | Linux gives a socket that was bound to port 0 another port when it listens again | It is bound by its number |
| One read of GLIDE failed when a drained node exited | GLIDE reloads its map at most every 15 to 30 s, and reads from the unlisted replica until then | The node waits for such readers |

## A pipeline that writes and then reads

With replica settings, redis-py's pipelines and GLIDE's batches returned the old value in 91 and 94 of 100 tries. So did 74 to 97% of the concurrent commands of ioredis, node-redis and Lettuce.
They send the read and the write on two connections. A read index that waited for the owner's uncommitted records would hide most of these, but not a read that arrives before the write,
and every read of a hot slot would wait for a commit. It stays a known issue.

## A second failure

The second follower does not make a second failure warm in a cluster of more than three nodes. A node and its successors form a triple, so after two failures in one triple its last node would have three shares,
and the planner spreads the groups over cold nodes instead. With three nodes, the last one is warm. That was not measured.

## A silent, slow or overloaded replica

One slot, with its clients in a follower's zone, 1 ms between zones and a timeout of 250 ms. One run each on ten cores. The faults had 8,000 reads and 2,000 writes per second.

| The follower | Write p50; p99 before, ms | In the worst second | Reads were late for | Its own slots moved after |
|---|---|---|---|---|
| Is killed | 2.6; 3.1 | 2.5; 5.6 | 0.05 s | 0.23 s |
| Is paused | 2.5; 3.4 | 2.5; 6.4 | 0.25 s | 0.23 s |
| Has 40 ms more on all links to other nodes | 2.5; 3.4 | 2.6; 6.7 | 0.30 s | 1.40 s |
| Is offered 30,000 ranges of 2,000 members per second, and serves 11,000 | 2.6; 4.1 to 6.9 | 2.8; 7.3 | It stays listed, and cheap reads take 5 ms instead of 1.7 | |

Seconds without a fault had a write p99 of up to 6.0 ms in these runs.

## Other deployments

Each was run once by hand, with no wrong or failed request: `game` with TLS on all ports, and the Helm chart under redis-py with replica reads through an installation,
a scale-out from three to six compute pods, a scale-in and a rolling upgrade. All replicas were listed within 1.1 s of each step's end, and the slowest write with its read took 0.14 s.

## The default

Unused, the flag costs 12% of the compute nodes' memory, and no CPU time or traffic that four runs could show. For 2 TB that is 7 more machines beside 60. It also doubles the connections of libraries that connect to every node,
and needs open ports. Only clients with a replica setting gain, so it is off.
