# The peers' best configuration

The replicated peers had only been run with one I/O thread, and the published durable peer was Redis.

`tercet-bench compare --compute-nodes 2 --threads 2 --connections 334 --players 50000 --leaderboard-members 50000
--duration 3s`, on 9 cores, one run each. Valkey and Redis ran at the same time, on a disk that others used too.
Figures are thousand operations per CPU-second (per second).

| Peer | Load | 1 I/O thread | `--io-threads 2` | 1 thread, `--waitaof separate` |
|---|---|---|---|---|
| Valkey, async | `game`, depth 1 | 43.3 (95) | 16.0 (101) | |
| Valkey, async | `game`, depth 16 | 136 (305) | 52 (332) | |
| Redis, async | `game`, depth 1 | 44.2 (97) | 23.3 (78) | |
| Redis, async | `game`, depth 16 | 149 (354) | 92 (413) | |
| Valkey, durable | `game`, depth 1 | 18.0 (39) | 2.6 (18) | 17.4 (37) |
| Valkey, durable | `game`, depth 16 | 60 (158) | 6.5 (46) | 61 (131) |
| Valkey, durable | SET, depth 1 | 11.0 (18) | | 10.5 (21) |
| Valkey, durable | SET, depth 16 | 44 (78) | 6.3 (40) | |
| Redis, durable | `game`, depth 1 | 9.7 (21) | 13.6 (59) | 11.7 (27) |
| Redis, durable | `game`, depth 16 | 41 (103) | 23 (116) | 50 (102) |
| Redis, durable | SET, depth 1 | 10.2 (16) | | 9.3 (20) |
| Redis, durable | SET, depth 16 | 32 (55) | 11 (46) | |

One thread does more per CPU-second in nine pairs of ten, and for each load the better peer has one thread. It stays the
default. A second thread can raise operations per second, so it is worth trying where a peer cannot sustain a fixed rate.

Durable Valkey beat durable Redis in every load, the reverse of the earlier measurement. A published ratio therefore needs both.
Sending WAITAOF separately does not change the better peer's figure.

Two biases remain, in opposite directions. The peers never rewrite their AOF, while Tercet's compaction is counted. And the
WAIT that prevents WAITAOF stalls costs each durable primary 500 commands per second.

## The node timeout

All runs had `cluster-node-timeout 1000`, which gives the peers their fastest failover. With 25M players, the async
peer's primaries ended with 23.0 GB and its replicas with 31.7 GB, and it gave three wrong replies. A failover during
the preload is the probable cause; its logs were not kept. Runs without `--fault` now raise the timeout to 10 minutes
once the cluster has formed.
