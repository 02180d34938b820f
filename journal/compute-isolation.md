# A compute node that only clients can reach

Under `partition:compute-0@6s+22s`, node-redis wrote nothing for 22 s, although the slots had moved. The isolated
node closed its connections once and accepted the reconnects. It then answered `CLUSTERDOWN`, and its
`CLUSTER SLOTS` named itself. node-redis reads the slot map again only after `MOVED` or failed reconnects.

| Refuse connections when the node has | Verdict |
|---|---|
| no lease and no controller session | Not built: that also holds with two zones lost, where clients that queue commands while reconnecting would get no prompt error |
| no answer from any storage node or the leader for 1.5 s | Chosen. It also covers a node without slots, whose map is equally stale |

`shutdown` on the listening socket makes the kernel refuse connections while the socket stays bound.

Longest gap between acknowledged writes under that partition, one run on a loaded machine:

| redis-py | redis-py asyncio | GLIDE | ioredis | node-redis |
|---|---|---|---|---|
| 2.4 s | 2.4 s | 1.8 s | 3.1 s | 2.6 s |

Not covered: a node in a partitioned zone still hears from that zone's storage, and cannot tell the partition from
the loss of two zones. It answers `CLUSTERDOWN`, so a client that reaches both sides must ask another node for the map.
