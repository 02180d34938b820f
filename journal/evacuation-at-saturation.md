# A slow zone keeps its slots while the other nodes are saturated

Found by a review of the project's records (model-run). Open: `slow_zone_serves_no_slots_while_the_other_nodes_are_saturated` is expected to fail.

**Cause.** Saturated targets block an evacuation, and revert one after 3 s.

**Attempt.** Count a target as overloaded only if its commit latency exceeds 40 ms. Three nodes of one event loop ran a CPU-bound script that writes,
with one zone 40 ms slower. Development build, a busy machine, one run each, in the twelfth second of the fault:

| Load | Present rule | Attempt |
|---|---|---|
| Closed loop, 1,500 connections | 22,000/s, p99 191 ms | 19,000/s, p99 115 ms |
| Closed loop, 12 pipelines of 64 | 19,000/s, p99 124 ms | 22,000/s, p99 81 ms |
| 45,000/s offered | 30,000/s succeed | 21,000/s |
| 60,000/s | 40,000/s | 27,000/s |
| 80,000/s | 40,000/s | 28,000/s |

**Result.** Rejected. Saturated nodes have no capacity for more slots, so under overload a third fewer requests succeed, and p99 stays far above a few milliseconds.
It was 74 to 87 ms in the closed loops before the fault. Only spare capacity helps.
