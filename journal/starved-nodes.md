# Moving load off a starved compute node

**Problem.** In the [run with 2 TB](full-size.md), a few machines had 25 to 59% of their CPU time stolen, and made 2 to 7% of all requests late. The rules that move load off
a saturated node had run only on mocks.

## On real processes

Six compute nodes of one event loop served `game` at 60,000 operations per second with a timeout of 250 ms. One shared its core with three busy loops, and completed about half of its requests.
Each row is one run of a release build on ten cores.

| Build | First move after | Failed requests per second |
|---|---|---|
| bbda1998 | 132 s, to 68% of its share | 7,700 until then, and 2,700 when the run ended after 160 s |
| Faster growth, no wait for the balancer, and a floor on the request rate | 66 s, to 85% | 6,400, and 2,900 after 90 s |
| Also the queue delay as a signal | 26 s; 52% after 51 s | 6,700, and **none from 55 s on** |

The status called the cluster healthy throughout, and no node was evacuated or taken over.

## Causes

| Cause | Change |
|---|---|
| A starved node completes few operations, so its slots' weight falls. At high load that cancels a factor of two | While a node is late, each of its slots counts with at least the cluster's mean request rate |
| The factor grew by 1% per second, and the balancer then waited another 60 s | 3% per second, of which the first ten seconds have no effect. The balancer does not wait while a factor grows |
| *Saturated* means that no round of half a second emptied the queue. With 200 connections, all of them often awaited a commit, and the time of the first move implies that only about a third of its reports said so | Nodes report how long new requests have waited in their sockets |
| On the separate machines, starved nodes were a third idle, and their packets waited instead | The round trip to the nearest zone is added to that delay. Only mocks have triggered this |
| Half of a share can still be too much | A node keeps at least a quarter |

The first two changes were not measured separately. All scores are divided by their median, because noise that every machine has in turn would otherwise raise all of them to the limit.

Commit latency was rejected as the signal, since two slow replicas raise it too, and moving slots does not change their replicas. Utilization was rejected [before](handoff-evacuation.md#the-overload-at-60-nodes).

## Evacuations of single nodes

The same run evacuated and restored single nodes five times. That did not recur here: the lease thread sleeps most of the time, so the scheduler favours it, and the starved node's round trips stayed at 0.2 ms.
An evacuation needs every round trip of 0.8 s to exceed 15 ms, which a hypervisor or a starved network tunnel can cause. By the code, a node that is slow only under its load then becomes fast, and gets its whole share back after 10 s.
Those delays now also raise its score, except while it is evacuated, so it should keep a smaller share. That was not tried on such a machine.

## Limits

- **On separate machines the rule did not help** (b1dbc1ce, six nodes, one run of 25 minutes). One node had 25 to 35% of its CPU time stolen throughout, stayed under four times the median delay, and kept its share.
  After a crash it had 1.5 times its load, and shed 135 pipelines per second for 3.5 minutes, with a mean request time of 56 ms against 11. The rule skips a node that has other nodes' slots.
- A cluster with up to three compute nodes moves nothing, since one late node is a third of all.
- A node with slots that are only partly resident is never counted as late, because its refused fetches look the same. So with memory for a part of the data, nothing moves.
- Balancing waits while any node is down or evacuated.
