# The first release's measurements

This is the full record behind the figures of b3146ed: every run, its commit, its target and what disturbed it. It was the
manual's performance page until that reached 6,000 words. Its "outage" is the time to a slot's first answer, which
understates what clients see ([recovery-time.md](recovery-time.md)).

Unless stated, figures are for the reference cluster (6 compute nodes, 6 storage nodes, 3 controllers) and the
[`game` workload](../docs/benchmarking.md#game), on one virtual machine with 32 AMD EPYC vCPUs, 125 GiB and one disk, over
loopback. Latency is open-loop, in milliseconds, as p50/p99/p99.9. The host has other tenants, and tail latency
follows the CPU time that they take (steal).

## Peak load

```sh
tercet-bench suite latency --systems tercet
```

300,000 operations per second with 1 ms between zones and [pinned threads](../docs/benchmarking.md#measuring-tail-latency),
on 31 cores, at commit 935e21d. One run each. No reply was wrong. **Over whole runs, the latency targets are missed.**

| Case | Duration | Steal | Read | Write |
|---|---|---|---|---|
| Target | | | p99 under 0.5 | p99 under 3, p99.9 under 6 |
| Zipf 0.99 | 5 min | 1.4% | 0.11/2.4/79 | 2.21/7.8/88 |
| Zipf 0.7; 200,000 players and members | 10 s | 9% | 0.25/17/31 | 4.74/25/39 |
| Zipf 1.2; the same | 10 s | 4% | 0.12/109/289 | 2.21/113/293 |
| Zipf 0.99 with storage on tmpfs, which is not durable (07877aa, another such machine) | 25 s | 0% | 0.07/0.23/0.41 | 1.35/1.81/2.67 |

The 5-minute run had no failure, 26,900 operations per CPU-second and 4.1 GB of RSS. A compiler shared its disk for
the first three minutes. The event loops are about 75% busy, so a little steal causes queueing. Median p99 of 167
of that run's seconds:

| Cores stolen | Seconds | Read | Write |
|---|---|---|---|
| under 0.03 | 61 | 0.28 | 2.75 |
| 0.03 to 0.25 | 22 | 0.68 | 4.6 |
| 0.25 to 0.75 | 59 | 1.4 | 6.1 |
| more | 25 | 3.3 | 8.6 |

Six single-threaded durable primaries cannot sustain this rate: in 20 s on loopback, Valkey 9.1 served 257,000
per second and Redis 8.8 served 233,000. Async Valkey had read 0.18/1,409/1,589.

On a machine with at most 0.3% steal, three 15 s runs with 300,000 players at commit 337157d had a read p99 of 0.25 to
0.28 and a write p99 of 2.70 to 2.94.

![Latency per second at peak load](peak-load.svg)

The next three tables are the phases of one 5-minute run each. *Quiet* is the median p99 of the seconds in which less
than 0.25 cores were stolen, with their count. A failure counts as at least 250 ms.

### Disk faults in one zone

7% steal. The target is a write p99 within 1.25 times healthy.

| Phase | Write | Failed | Quiet write p99 | RSS, GB |
|---|---|---|---|---|
| Healthy | 3.01/82/221 | 725 | 3.5 (17) | 4.04 |
| Stalled for 60 s | 2.53/147/260 | 13,729 | 3.6 (32) | 4.08 |
| Catching up | 6.82/232/260 | 6,192 | 34 (2) | 4.57 |
| Slow | 4.32/254/360 | 182,472 | 3.9 (10) | 4.17 |
| Stalling on and off | 4.32/51/127 | 0 | 3.5 (8) | 4.23 |
| Stalled for 60 s again | 4.38/259/268 | 132,775 | 3.7 (16) | 4.22 |

Memory is bounded, but only quiet seconds meet the ratio, and not during catch-up.

If a storage node of another zone is killed 0.1 s after a 60 s stall, writes resume after 3.2 s, against a limit of 10 s
(one run on 24 cores, about d6084a2). 7% of the later operations still timed out. The stalled replica must first copy its
gap, here 245 MB; a gap of 1.6 GB took 20 s.

### A slow zone

13% steal, 6,000 connections. The target is a write p99 under 4 ms within 3 s, and no error but `MOVED`.

| Phase | Write, all slots | Write, other zones' slots | Failed | Quiet write p99 |
|---|---|---|---|---|
| Healthy | 1.95/3.4/5.2 | | 0 | 2.8 (20) |
| 40 ms slower, first 3 s | 3.01/48/112 | 2.24/9.7/15 | 0 | 45 (3) |
| The next 37 s | 2.59/270/279 | 2.56/270/279 | 91,418 | 3.9 (24) |
| Recovered | 4.16/309/352 | 4.08/307/352 | 1,415,562 | 4.8 (30) |
| With 1% loss, after 3 s | 230/309/418 | 236/305/346 | 1,585,101 | 4.6 (2) |
| Flapping every 3 s | 42/293/324 | 27/293/319 | 1,133,757 | 18 (8) |

The slots moved 2 to 5 s after the first onset, with 3,594 timeouts. All other failures were timeouts too: four
nodes of two event loops have no spare capacity at this rate, and under heavy steal six have none. Size compute nodes for
1.5 times their load.

### Background work

6% steal, no failure. The target is a read p99 under 1 ms. The last column is one compute node at 50,000 per second
on tmpfs, with 0.9% steal, phases of 4 to 30 s, and its share of each background load.

| Phase | Read | Quiet read p99 | One node, read p99 |
|---|---|---|---|
| None | 0.28/25/56 | 0.35 (6) | 0.31 |
| 1M keys expire at once | 0.19/10/45 | 0.53 (19) | 0.48 |
| 5M members are deleted | 0.20/15/49 | | 0.56 |
| A slot grows to 550,000 keys | 0.20/41/108 | 0.37 (14) | 0.58 |
| 10,000 clients connect and disconnect | 0.10/0.61/1.98 | 0.49 (7) | 1.1 to 2.5, in three other runs |
| 1 MB values are written | 0.20/725/877 | 0.53 (10) | 0.33 |
| 1 MB values are read | 0.14/5.0/36 | 0.47 (9) | 0.47 |
| Pipelines of 500 | 0.19/4.5/15 | 0.42 (3) | 0.42 |
| Scripts of 5M iterations | 0.25/12/34 | 0.71 (1) | 0.64 |

### A hot key, and quorum reads

INCR of one key from 1,000 connections, on 8 event loops, reaches **210,000 durable writes per second** (10 s, 2% steal;
347,000 in 4 s without steal at 07877aa). The target is 200,000.

With `--read-mode quorum`, two event loops saturate at peak load: read p50 was 45 ms at 13% steal. On one node with
tmpfs, read p50/p99 rose from 0.08/0.39 to 2.4/13, and compute CPU time by 38% (medians of three alternating runs).

## Takeover

The median outage meets its target in every unplanned case. **The latency target for other slots is met only for a crash
or drain on a host without steal, and the one for first reads is missed.**

**Method.** Peak load. Figures are the median (worst) of five rounds on one cluster, with the fault
at 2 s. The outage is the longest time for which any slot answered nothing. Other slots include the claimants' own;
their p99 covers the whole round, and their failures are summed over the rounds. No reply was wrong. Rows with a steal figure are from
30792a4 with profile-guided optimization, or from 9e21572 without link-time optimization. The others are from f635c2a, with `--threads 8`, no pinning and an earlier loader.

```sh
tercet-bench suite takeover --systems tercet --cases CASE -- --threads 12 --pin-threads --rounds 5 --warmup 1s --duration ROUND
```

| Case | Round | Steal, % | Outage, s | Target | Others' read p99 (target 1) | Write p99 (target 3) | Failed |
|---|---|---|---|---|---|---|---|
| `crash` | 4s | 1 (3) | 0.51 (0.59) | 1 | 1.1 (19) | 4.5 (22) | 38, before the fault |
| `size-1GB` (RSS 1.9 GB) | 4s | | 0.52 (0.58) | 1 | 67 (79) | 72 (84) | 0 |
| `size-8GB` (9.5 GB) | 4s | 0 (4) | 0.82 (**1.34**) | 1 | 0.58 (14) | 4.2 (19) | 0 |
| `size-33GB` (37 GB) | 5s | 13 (17) | 0.67 (0.80) | 1 | 254 (255) | 266 (272) | 496,661 |
| `pause` | 5s | 7 (11) | 1.74 (1.95) | 2 | 221 (252) | 225 (258) | 21,203 |
| `partition` | 5s | | 1.27 (1.66) | 2 | 69 (157) | 74 (164) | 32 |
| `zone-loss`, with the controller leader | 6s | 13 (18) | 1.44 (1.94) | 3 | 255 (256) | 270 (276) | 647,442 |
| `memory-limit`: zone loss, memory for 70% | 9s | | 0.73 (0.75) | no OOM kill | 57 (77) | 61 (81) | 0 |
| `tail-distinct`, `--threads 8`, not pinned | 8s | 7 (16) | 0.53 (0.69) | 1 | 89 (253) | 95 (260) | 30,673 |
| `tail-overwrite` | 4s | | 0.50 (0.51) | 1 | 4.0 (197) | 7.5 (198) | 2,294 |
| `tail-zset`, `--threads 8`, not pinned | 5s | 8 (11) | 0.66 (0.77) | 1 | 253 (254) | 257 (260) | 78,655 |
| `tail-list` | 4s | | 0.49 (0.53) | 1 | 5.2 (7.5) | 9.2 (11) | 0 |
| `30M-members` | 9s | | 0.50 (0.51) | 1 | 4.0 (39) | 8.3 (40) | 2,223 |
| `rolling-restart`; one round, all slots | 60s | 5 | **0.25** | 0.05 | 115 | 125 | 0 |

The 8 GB row predates the rule that admits a slot after 150 ms of refusals. The 8 and 33 GB rounds may end before loading does.

On another such machine with at most 0.3% steal, with 300,000 players, no request for another slot failed:

| Case | Runs | Outage, s | Others' read p99 | Write p99 |
|---|---|---|---|---|
| `crash` | 3 | 0.51 (0.51) | 0.30 (0.43) | 2.1 (2.6) |
| `pause` | 3 | 1.71 (1.73) | 13 (18) | 16 (20) |
| `zone-loss` | 6 | 1.09 (1.15) | 4.9 (14) | 8.5 (19) |
| `drain` | 3 | 0.028 (0.031) | 0.20 (0.23) | 2.5 (2.6) |

The drains and the rolling restart returned no error other than `MOVED`.

**Limit.** Two event loops are 75% busy at peak load, which implies 90% after a crash and saturation after a zone loss.
The outage's backlog, fetches and steal come on top. Once sent, reads have a p99 of at most 7 ms; the rest is their wait for a
free connection. Size compute nodes for more than 1.5 times their load.

**Loading a 2 GB log tail**, with a cold page cache and a claimant that never held the slot. Times are seconds from the
kill. Bytes read and sent include the node's 0.55 GB of `game` data. The distinct-key and ZINCRBY rows are from the runs
above, with 7 to 8% steal. The others are from f635c2a, with an earlier loader.

| Tail | Serving | Resident | Target | GB logged / read / sent | First reads' p99 (target 3) |
|---|---|---|---|---|---|
| 14M distinct keys | 0.52 (0.54) | 4.90 (**7.33**) | 5 | 2.37 / 2.38 / 2.47 | 13 (19) |
| Its round without steal | | 4.09 | 5 | | 5.1 |
| Zipf overwrites | 0.49 (0.52) | 1.21 (1.39) | 5 | 2.09 / 0.80 / 0.69 | 5.1 (8.1) |
| ZINCRBY on 5M members | 0.46 (0.53) | 3.04 (3.34) | 5 | 2.01 / 0.79 / 0.79 | |
| Pushes and pops on 100,000 elements | 0.50 (0.53) | 1.07 (1.20) | 5 | 2.03 / 0.44 / 0.57 | |
| 30M members | 0.48 (0.51) | 3.35 (3.56) | 10 | 1.42 / 0.87 / 1.97 | |
| 50M members, worse of two rounds | 0.46 | 5.92 | | 2.37 / 1.44 / 2.91 | |

50M members (`--log-tail-members`) is the largest sorted set measured. By extrapolation, 10 s allows about 80M.

## Separate machines

These VMs have an idle round trip of 2.1 to 3.5 ms, and receive 166 MB/s in one stream and 230 to 450 MB/s in three.
Their traffic passes through a single-threaded tunnel, which limits a node to about 45,000 operations per second at
pipeline depth 1. Processors differ by up to a factor of two, and the generators saw 12 to 36% steal. Each compute
node has one event loop, and links use mutual TLS. [benchmarking.md](../docs/benchmarking.md#several-machines) has the
commands. Unless stated, figures are from one run at commit 30792a4, with one node per machine. No reply was wrong.

### Six compute and six storage nodes

`game` at 75,000 operations per second. Healthy, reads take 3.9/24/131 and writes 7.2/28/154; that phase included a
handoff, and other phases without a fault had a write p99 of 22 to 27.

| Fault | Result | Target on one machine |
|---|---|---|
| Crash | Outage 0.65 s (worst of 3: 0.67 s); no failure on other slots | 1 s |
| The leader's zone killed | 2.66 s (worst of 3: 2.74 s) | 3 s |
| The leader's zone partitioned | 2.70 s; 4,023 requests for other slots timed out | 3 s |
| 2 GB log tail of distinct keys | Outage 0.81 s; resident after **13.8 s**, where the link allows 5 to 10 s | 1 s; 5 s |
| One zone's disks at 10 IOPS for 60 s | Write p99 23; no failure | 1.25 times healthy |
| One zone 40 ms slower ([plot](separate-slow-zone.svg)) | Write p99 up to 94 for **6 s**, then as when healthy; no failure | 3 s |
| The same with 1% loss | Up to 111 for **6 s**; 17 timeouts | 3 s |

Over those last two phases, the other zones' slots had a write p99 of **49 and 47**, against 1.25 times healthy.

### 60 compute and 30 storage nodes

`game` at 1.5M operations per second for 10 minutes, from 24 generators, on 3-core machines with a profile-guided build.
There are 96M players and 30 boards of 5M members: 103 GB in memory. The pipeline depth is 8, because of the tunnel:
the hottest slot gets 61,000 operations per second, as does each generator. The phases ran in this order. The load
paused for 3 s between them.

| Phase | Seconds | Reads | Writes | Failed | Outage |
|---|---|---|---|---|---|
| Healthy ([plot](customer-size.svg)) | 250 | 14/37/49 | 15/38/52 | 0 | 0.17 s |
| One zone 40 ms slower, with 1% loss | 40 | 16/75/154 | 18/89/172 | 0.008% | 0.57 s |
| Its slots return | 50 | 14/49/111 | 16/52/115 | 0 | 0.29 s |
| One zone's disks at 10 IOPS | 60 | 17/65/150 | 18/78/182 | 0.008% | 0.55 s |
| The leader's zone partitioned for 30 s ([plot](customer-zone-loss.svg)) | 70 | 18/344/475 | 21/371/492 | **4%** | 2.9 s |
| A node paused for 15 s | 30 | 15/54/145 | 16/57/143 | 0.07% | 1.6 s |
| Crash with a 2 GB log tail, resident after **19 s** | 50 | 14/42/103 | 16/45/112 | 0.02% | 0.76 s |

The remaining 50 s lay between faults and had no failure. Phases without a fault have a 10 s timeout, the others
250 ms. **The lost zone's slots took 40 s to load. Latency stayed high until the partition ended, and a third of the timeouts
hit other slots.** The slow zone and the stalled disks each doubled the write p99.

Each node held 1.7 GB, a twentieth of its share of 2 TB. On one machine, the [outage](#takeover) of a 33 GB node is
close to that of a 1 GB node. Loading, and the higher latency meanwhile, would last about 20 times as long.

### Scaling

Closed-loop thousands of operations per second and compute node, over 12 s. Each compute node has 1.7 GB and one
generator, and there are half as many storage nodes. The target is 80% of the smallest cluster's rate at Zipf 0.7.
It is met at depth 16, and **missed at depth 1 with 60 nodes**.

| Compute nodes | Zipf 0.7, depth 1 | Depth 16 | Zipf 0.99, depth 1 | Depth 16 |
|---|---|---|---|---|
| 6 | 40 | 148 | 37 | 179 |
| 18 | 33 (82%) | 186 (126%) | 30 | 186 |
| 60 | 21 (**52%**) | 158 (107%), 9.5M in total | 11 | 79 |

At depth 1, a compute machine's packets per operation rise from 0.53 to 1.39 with the number of client machines. Those
for storage rise from 0.09 to 0.19. At Zipf 0.99, the hottest slot limits 60 nodes: it serves about 26,000 operations
per second at depth 1, and 160,000 at depth 16.

Doubling six nodes with 10 GB, at 150,000 operations per second and depth 8, took 28 s and gave only `MOVED`. The new
nodes shared the old nodes' machines.

### Thousands of nodes

Under a load that `tercet-chaos` checks on all slots, 5% of the compute nodes are killed, and another 5% paused for 15 s.
Then one zone gets 40 ms and 1% loss, the leader's zone is cut off, all zones are separated, and the network heals.
A gap includes up to 1 s between probes, and excludes the time without a quorum.

| | 1,000 machines | 112 machines | Target |
|---|---|---|---|
| Processes | 3,033, on 957 one-core servers | 2,988, on 90 three-core servers | |
| Code | 8c53878 with the controller of a64db1e | 30792a4 | |
| Checked operations, violations | 29M, 0 | 22M, 0 | 0 |
| Longest gap | 3.7 s in 14 cases; otherwise 2.4 s | 2.7 s | 10 s; aim: 3 s |
| Healthy owners replaced | 0 before the heal | 0 | 0 |
| Leader's cores: busiest phase (worst second) | 0.62 (**1.13**) | 0.36 (**1.33**) | 1 |
| A change reaches the last node | **1.04 s** with loss; otherwise 1.00 s | **1.06 s** with loss; **2.4 s** after the heal; otherwise 0.96 s | 1 s |

After a heal, thousands of TLS handshakes keep the controllers busy for seconds.

**On 1,000 machines the heal came after the load had ended**, so only the final reads cover it. Links returned over 11 s.
Meanwhile 1,961 nodes lost slots or claims, and 2.4 s after the last link, the claims of 487 nodes timed out once more.

With 60 compute and 30 storage nodes on one machine, an earlier commit's idle compute node used 0.7 to 1.0% of a core,
and a storage node 0.4 to 0.6%.

### Capacity for 15M operations per second

This extrapolates the healthy 60-node run linearly. The scaling table supports that only for pipelined clients.

| | Measured at 1.5M | At 15M |
|---|---|---|
| Compute and storage nodes | 60 and 30 | 600 and 300 |
| Cores in compute and storage processes | 19 and 12 | 190 and 120 |
| Traffic from compute nodes | 0.63 GB/s | 6.3 GB/s |
| Hottest slot at Zipf 0.99 | 61,000/s | 610,000/s |

A slot cannot be divided. At 160,000 operations per second, a slot with 4% of the load limits a cluster to about 4M.

## Correctness runs

At commits 30792a4, 30792a4, 8c53878 and 81c2a30, in the order of the rows.

| Run | Size | Result |
|---|---|---|
| `tercet-chaos soak`, seeds 50000 to 50013 and 50100 to 50107, on tmpfs | 567 faults, 24M operations | no violation; longest gap 5.2 s |
| `tercet-sim --seed 5100000 --count 20000` | 20,000 seeds | no failure |
| `tercet-differential --command-count 1250000 --session-count 500`, 8 seeds | 12.0M commands | one difference: Redis fails a SORT after `ZADD z 1e-320 1` |
| `tercet-chaos record` and `check` on 12 separate machines with mutual TLS: two power losses of all machines, zone partitions, wall-clock jumps of an hour, a destroyed compute and storage node | 5.7M operations | no violation; longest gap 3.5 s |

That power loss drops unsynced buffered writes but keeps direct ones, so it does not test the WAL's sync.
The simulator does.

## Throughput

On `game`, Tercet does 2 to 2.4 times the work per CPU-second of the durable peer, and about as much as the async
peer. The depth-16 targets and the scaling target are missed.

**Method.** The loop is closed, with 1,000 connections, and CPU time covers every server process. Figures are the
median (range) of three alternating runs of 10 s at commit 30792a4, with no failed or wrong reply. Each peer figure is the
better of Valkey 9.1 and Redis 8.8 in that round. Tercet is the profile-optimized build of `cargo xtask dist`, whose
training includes `game`; a compute node from `cargo install` needs about a tenth more CPU time. Steal was at most 2%
unless stated. `baseline` had up to 67% in two rounds, so its column shows its best run.

```sh
cargo xtask bench throughput --cases game-d,set-d,threads- --repeat 3 -- --players 500000 --leaderboard-members 1000000 --duration 10s --warmup 1s
cargo xtask bench throughput --cases zincrby,zrevrank --repeat 3 -- --threads 2 --duration 10s --warmup 1s
cargo xtask bench throughput --cases set-10KB --systems tercet --repeat 3 -- --duration 15s --warmup 1s
```

Thousand operations per CPU-second, on the reference cluster:

| Case | Tercet | `baseline` | Durable peer | Async peer | Ratios to the peers | Targets |
|---|---|---|---|---|---|---|
| `game`, depth 1 | 50.1 (47.6-51.0) | 38.9 | 25.6 (25.5-28.4) | 50.3 (46.7-50.5) | 1.96x, 0.996x | 2x, 1x: narrowly missed |
| `game`, depth 16 | 195 (192-199) | 122 | 81 (76-81) | 182 (165-217) | 2.4x, 1.07x | 4x, 1.5x: missed |
| SET, depth 1 | 37.2 (35.9-38.4) | 20.7 | 17.4 (17.2-17.6) | | 2.1x | 2x: met |
| SET, depth 16 | 119 (117-123) | 51 | 64 (60-67) | | 1.86x | 2x: missed |

In the same four cases, Tercet served 648, 2,525, 367 and 1,202 thousand operations per second, and the durable peer
150, 558, 101 and 623. The async peer served 342 and 1,257.

Thousand operations per second on one compute node, beside a peer without persistence:

| Case | Tercet | `baseline` | Peer | Result | Target |
|---|---|---|---|---|---|
| 80/20 GET and SET, depth 16, 8 threads | 1,848 (1,578-2,709) | 888 | 984 (951-1,230) | 1.9x | 2x: met only without steal |
| The same, 1 thread | 499 (419-577) | | | scales 3.7x | 6.5x: missed |
| ZINCRBY, 5M members, 2 threads | 409 (366-420) | 251 | 113 (104-119) | 3.6x | 3x: met |
| ZREVRANK, 5M members, 2 threads | 1,099 (1,044-1,183) | 784 | 199 (191-206) | 5.5x | 3x: met |
| SET of 10 KB, MB/s | 150 (145-155) | | | | 200: missed |

Two of the 8-thread runs had 6 and 13% steal, and one 1-thread run 5%.
In the round without steal, 1, 2, 4 and 8 threads gave 577, 1,035, 1,958 and
2,709, and 8 threads sustained 2,498 for 30 s. Redis ran the sorted-set cases in one round only.

**Limits.** CPU microseconds per operation:

| | `game`, depth 1 | `game`, depth 16 | SET, depth 16 |
|---|---|---|---|
| A server that only receives and sends, on an idle machine (`--example socket_roofline`) | 8.0 | 0.6 | |
| Tercet: compute + storage | 17.0 + 3.4 | 3.8 + 1.3 | 4.8 + 3.5 |
| Async peer: primary + replica | 16.5 + 3.4 | 4.3 + 1.2 | |
| Durable peer: primary + replicas | 27.6 + 10.5 | 8.0 + 4.9 | 6.4 + 9.3 |

- At depth 1, system calls take 70% of a compute node's time, nearly all of it in TCP. Storage time follows the number of
  group commits, and fewer would raise write latency.
- For `game` at depth 16, the 4x target allows 3.1 µs. Storage and the compute node's kernel time already take about 2.5.
- SET at depth 16 writes 1.7 GB/s to the one disk, which is near its limit.
- Reads alone scale 6.6x. With writes, eight separate one-thread nodes without a disk reach 5.6x. One node also
  waits for commits: with 4,000 connections it reaches 5.3x ([measurements](performance-scaling.md)).
- One sorted set is served under one lock, so a second thread adds little.
- With 10 KB values, three replicas write 1.1 GB/s to their shared disk, besides what compaction reads.

io_uring, slots partitioned by thread and other allocators were [built and compared](performance-alternatives.md).
Most values are on transparent huge pages, if the kernel's setting is `madvise` or `always`.

## Memory and disk

One run each, at commit b2d9bc4. The first three rows are the growth of the serving process's RSS, 12 s after the preload.

```sh
tercet-bench suite memory --systems tercet,valkey-memory,valkey-async
tercet-bench suite throughput --cases disk-
```

| Measure | Tercet | Valkey 9.1 | Ratio | Target |
|---|---|---|---|---|
| 256 B string with a TTL | 308 B | 404 B | 0.76 | 0.8: met |
| Hash of 30 fields | 848 B | 964 B | 0.88 | 0.9: met |
| Sorted-set member | 45.0 B | 80.3 B | 0.56 | 0.6: met |
| RSS of the whole cluster with 25M players, beside the async peer | 27.5 GB | 53.8 GB | 0.51 | 0.5: narrowly missed |

Of the 27.5 GB, compute has 26.3 GB and the six storage nodes 1.2 GB. The peer's figure is from a separate run. This
case needs over 60 GB of free disk space.

| Case | Live data | Disk per replica / live data, mean (peak) | Bytes written per byte logged | Target |
|---|---|---|---|---|
| `game`, depth 16, 90 s | 2.0 GB | 1.32 (1.56) | 2.1 | 2: met |
| Uniform overwrites, 300,000 per second, 50 s (about d6084a2) | 3.3 GB | 2.18 (2.64) | 2.4 | 2: missed |
| The same on half the cluster, at half the rate | 1.4 GB | 1.88 (2.07) | 3.4 | 2: met by the mean |
| SET of 10 KB at the disk's limit, 10 s, median of 3 | 1.0 GB | 3.42 (4.52) | 2.6 | 2: missed |

At the full overwrite rate, holding 2x needs 1.6 GB/s of the shared disk, and garbage was still growing. Below about 1 GB per node, the
WAL's fixed size exceeds the target. Each WAL write is padded to 4 KiB, so the amplification is higher at low rates.

## Command families

Tercet is faster than Valkey 9.1 in 573 of 596 cases; the target is all of them.

**Method.** Each command runs on small and large values, directly, in MULTI and from Lua: one event loop, 50
connections, depth 16 (1 for the largest values). Reads are compared with Valkey without persistence, and writes with
durable Valkey. A case runs for 250 ms. One whose ratio is below 1.1 runs three times alternately, and the medians
count. The build is the profile-optimized one of 30792a4, whose training includes the small cases. Five groups of
families ran side by side on five cores each. Repeated runs can differ by a third, so a single ratio is rough.

```sh
tercet-bench suite commands --systems tercet,valkey-memory,valkey-durable
```

Ratio of operations per second, as median (lowest):

| Family | Reads | Slower cases | Writes | Slower cases |
|---|---|---|---|---|
| string | 1.63 (1.32) | 0 of 18 | 2.30 (1.21) | 0 of 30 |
| strings of 100 KB and 1 MB | 1.62 (0.68) | 4 of 12 | 2.35 (2.05) | 0 of 6 |
| key | 1.48 (0.65) | 2 of 22 | 1.97 (1.42) | 0 of 12 |
| hash | 2.15 (1.23) | 0 of 18 | 1.86 (1.20) | 0 of 12 |
| hash-field expiry | 1.21 (1.06) | 0 of 6 | 1.82 (1.32) | 0 of 12 |
| list | 2.91 (1.81) | 0 of 12 | 1.75 (1.14) | 0 of 24 |
| set | 2.12 (1.25) | 0 of 24 | 2.37 (1.78) | 0 of 6 |
| sorted set | 1.76 (0.70) | 4 of 36 | 2.56 (1.84) | 0 of 18 |
| stream | 2.59 (1.65) | 0 of 12 | 2.00 (1.50) | 0 of 12 |
| consumer group | 1.98 (1.52) | 0 of 6 | 2.12 (1.13) | 0 of 24 |
| bitmap | 1.52 (0.82) | 2 of 24 | 2.57 (1.81) | 0 of 12 |
| HyperLogLog | 1.52 (1.25) | 0 of 6 | 2.43 (1.11) | 0 of 18 |
| sparse HyperLogLog | 2.04 (1.81) | 0 of 6 | 1.50 (1.14) | 0 of 6 |
| geo | 1.75 (1.15) | 0 of 12 | 2.22 (1.15) | 0 of 6 |
| FCALL | 2.17 (0.95) | 1 of 4 | 1.89 (1.56) | 0 of 4 |
| Pub/Sub, one subscriber | 1.67 (1.11) | 0 of 12 | | |
| Pub/Sub, 100 subscribers | 1.40 (1.27) | 0 of 6 | | |
| Pub/Sub, 8 and 1,000 patterns | 6.41 (1.12) | 0 of 6 | | |
| algebra on 120 and 500 integers | 1.93 (0.91) | 1 of 12 | 1.18 (0.43) | 3 of 6 |
| set algebra | 2.84 (1.23) | 0 of 24 | 2.31 (0.83) | 1 of 12 |
| sorted-set algebra | 2.47 (1.43) | 0 of 18 | 1.86 (1.41) | 0 of 6 |
| SORT, LPOS | 2.76 (1.18) | 0 of 12 | 3.93 (2.07) | 0 of 6 |
| whole LRANGE, LINSERT, LREM | 1.80 (0.92) | 1 of 6 | 2.80 (2.55) | 0 of 2 |
| HGETALL, DUMP, RESTORE, COPY, RENAME | 3.31 (1.48) | 0 of 12 | 1.75 (0.12) | 1 of 12 |
| SET and BITOP of 10 and 100 KB | | | 1.86 (0.32) | 3 of 12 |
| SET with keyspace events | | | 1.60 (1.28) | 0 of 6 |
| SET with 10 BCAST clients | | | 1.43 (1.25) | 0 of 6 |
| All | 1.89 (0.65) | 15 of 326 | 2.01 (0.12) | 8 of 270 |

The median is 2.17 for direct commands, 2.01 in MULTI and 1.78 from Lua. Four `cjson` cases ran separately and are not counted: 1.05 (0.88), with two slower.

| Slower cases | Ratio | Limit |
|---|---|---|
| RENAME of 2,000 fields (1) | 0.12 | Tercet logs the resulting value, and Valkey only the command. |
| BITOP of 100 KB (3); SDIFFSTORE of 500 integers (3); a large SUNIONSTORE (1) | 0.32 to 0.83 | The same |
| TTL, ZSCORE, ZRANK and BITFIELD_RO on 8 large keys, in MULTI or Lua, and FCALL_RO (7) | 0.65 to 0.95 | Fixed cost per command. The lowest gave 0.98 in a 6 s run, and which cases are slower varies between runs. |
| GET of 100 KB and 1 MB (4) | 0.68 to 0.99 | The value is copied to the reply buffer. |
| SINTER of 500 integers (1) | 0.91 | A hash table, where Valkey has a sorted array for up to 512 integers |
| Large LRANGE and ZRANGE, in MULTI or Lua (3) | 0.92 to 0.97 | Within the variation; not profiled |

Outside the suite, on a node with all 16,384 slots, DBSIZE takes 2 ms and INFO 0.8 ms, about 20 times Valkey's, because they
visit each slot. For that reason SCAN, with about one key per slot, had ratios down to 0.64 in other runs. RANDOMKEY has a ratio of 0.4 to 0.8, and a script that raises and catches an error 0.5.

RENAME of 1M members takes 0.2 to 0.4 s. Meanwhile reads of other slots wait at most 6 ms, and writes to the same
storage nodes up to 70 ms.

**10,000 connections** (`--cases small/direct -- --connections 10000 --pipeline 1 --warmup 200ms --duration 500ms`),
at commit 9d9a89b: reads 1.37 (0.92), with 3 of 48 slower; writes 1.67 (1.11), with none of 35 slower. At 1a55d5f, a sample
of 15 reads gave 1.41 (0.99).

**Ten times the size**, at commit 44b7f76 (`--cases large/direct -- --keys 4` with `--value-size 64 --members 100000`,
or for whole values `--connections 4 --members 20000`). The share of throughput that remains, as median (lowest):

| Commands | Complexity implies | Tercet | Valkey |
|---|---|---|---|
| 42 of O(1) or O(log N) | 0.8 to 1 | 0.93 (0.51) | 0.90 |
| 12 reads of O(N) or O(N log N) | 0.08 to 0.1 | 0.06 (0.03) | 0.07 (0.04) |
| 7 writes of a whole value | 0.08 to 0.1; RENAME, 1 | 0.16 (0.10) | 0.15 (0.06) |

## Import

The target is twice the speed at which one Valkey 9.1 loads the same file. It is **missed**.

```sh
crates/tercet-import/benchmark.sh game --players 400000 --leaderboard-members 1000000
crates/tercet-import/benchmark.sh strings   # or hashes, sorted-sets, large-strings
```

**Method.** The importer and the reference cluster, built without LTO, had the stated cores of a busy
machine, and shared their disk with other benchmarks. Times are seconds: the median (range) of three
alternating runs, or one run.

| File | MiB | Cores | Valkey | Tercet | Speed |
|---|---|---|---|---|---|
| `game`, 400,000 players, boards of 1M | 329 | 20 | 4.23 (3.26-4.81) | 3.53 (3.05-4.69) | 1.2x |
| The same, with data directories in memory | 329 | 20 | | 2.76 (2.18-2.93) | 1.5x |
| `game`, 1M players, boards of 2.5M | 823 | 18 | 10.2 (8.9-11.8) | 12.9 (9.4-14.5) | 0.8x |
| 3M strings of 32 B | 147 | 8 | 2.90 | 2.02 | 1.4x |
| 5,000 hashes of 1,000 fields | 86 | 8 | 1.90 | 1.58 | 1.2x |
| 5,000 sorted sets of 1,000 members | 101 | 8 | 2.16 | 1.61 | 1.3x |
| 24,000 strings of 20 KB | 459 | 8 | 2.34 | 3.68 | 0.6x |

Valkey loaded the last file in 0.66 s in another run.

**Limits.** Valkey writes nothing. Tercet's three WALs and three sets of runs are 6 to 11 times the file, here
on one disk. For the 823 MiB file, WAL writes took 83 to 89% of the elapsed time. Without the disk, the limit is
CPU: the 329 MiB file costs 27 to 35 CPU-seconds in all processes, of which about one is the serial reading of
the file and one the insertion of each large board.

## TLS

TLS for clients adds about 1 to 5 µs to a GET, and 0.6 ms to a new connection; Valkey pays as much or more, except
at depth 16. For writes, and for mutual TLS between nodes, the cost was below the variation between runs.

```sh
crates/tercet-net/benchmark.sh
```

**Method.** `valkey-benchmark` with 50 connections, against one event loop and three storage nodes, or one
Valkey 9.1 without persistence, on five cores of a busy machine. Values have 256 B unless stated. Figures are
CPU microseconds per operation in all server processes: the median (range) of three alternating runs of
about a second each.

| Case | Tercet | Client TLS | Internal TLS | Valkey | Valkey, client TLS |
|---|---|---|---|---|---|
| GET, depth 1 | 20 (15-21) | 23 (16-27) | 19 (18-19) | 11 (11-16) | 20 (16-22) |
| GET, depth 16 | 1.3 (1.2-1.9) | 2.6 (1.7-2.7) | 1.9 (1.8-2.0) | 1.6 (1.1-1.9) | 2.1 (1.3-2.3) |
| GET of 10 KB | 20 (12-21) | 25 (23-38) | 17 (17-21) | 15 (14-23) | 33 (27-41) |
| SET, depth 16 | 18 (10-18) | 13 (12-17) | 18 (18-20) | 1.2 (1.1-2.1) | 2.5 (2.3-2.6) |
| SET of 10 KB | 246 (122-260) | 294 (178-306) | 216 (186-274) | 20 (20-24) | 38 (36-42) |
| New connection | 110 (100-140) | 720 (620-760) | 110 (100-140) | 60 (50-90) | 940 (660-950) |
