# The customer's size on separate machines

## Questions

One machine has one disk, one kernel and 125 GB, so it can hold neither 33 GB on each of six nodes nor separate links. Its takeovers with `population` are scaled down by 20.

1. **A tenth** (6 compute nodes, 200 GB, 150,000 operations per second). Does a takeover still take 0.3 s with 33 GB on a node, memory for a quarter of it, and separate disks and links?
2. **The customer's size** (60 compute nodes, 2 TB, 1.5M operations per second). What breaks only there, and where does the time go?
3. **Scaling.** Does a compute node among 100 serve 80% of what it serves among 6?
4. **A tenth, again.** The first run missed its targets because successors lacked hot keys: memory truncated their lists, a zone's return dropped a third, and the read limit slowed their loading.
   Those causes were fixed on one machine at a fiftieth of the size. Do the fixes hold with 33 GB on a node and separate disks and links?
5. **The customer's size, on limited disks.** The first run at 2 TB had unlimited disks, a raised `--max-memory`, no hot copies, and half the rate in a zone's loss. With default settings, do 30 volumes of 3,000 IOPS and 125 MB/s carry the healthy load?
   Is every slot served within 10 s after a crash, a pause, a slow zone, a lost zone, a second fault and a rolling restart? A tenth cannot answer that: it has no replica sets that overlap, and too few machines to include the slowest.

The machines are virtual, with an idle round trip of 2 ms. Their traffic passes through a tunnel with one thread, their speeds differ by up to a factor of two, and their clocks by tens of milliseconds.
Every figure is from one run unless stated.

## Where the time goes

Commit 9e9abef3, 30M players or 2 TB. The 364 machines are 60 compute nodes (4 cores, `--max-memory 11GB`), 240 storage nodes (2 cores, 25 GB of disk), 3 controllers, 60 generators and a recorder.
Each machine sampled `/proc` and its metrics every 2 or 4 s. The shares are those of the median machine's cores, in a window before 90% had finished. *Sending* is the tunnel, and *computing* is the server process.
The rest to 100% is the kernel and the machine's agents.

| Phase | Limit, and how it is counted | Half; 90%; last | Compute node | Storage node | Why the last were last |
|---|---|---|---|---|---|
| Preload, by compute node | 130 s. Three compressed copies of 33.5 GB at the best tunnel's 416 MB/s. Storage's measured 10 CPU-s per GB gives 125 s | 303; 399; **540 s** | Computing 40%, sending 13%, stolen 9%, idle 24%. A request waits 57 of its 60 ms for the commit | Computing 42%, sending 9%, disk 6%, stolen 5%, idle 22% | Slower machines. One replica of the last node had 46% stolen. It and a peer were dropped for lagging and copied snapshots, for which their sources read up to 390 MB/s |
| Warming the successors, by node, to 97% of the lists | 17 s. 78,000 reads on each storage node, at the 4,500 per second that one reached. A key is also listed only after two uses, which takes about a minute | 119; 195; **279 s** | Computing 29%, sending 15%, stolen 12%, idle 27% | Computing 15%, sending 10%, disk 4%, stolen 11%, idle 47% | Waiting. Three of the last four loaded 12 to 15 MB/s, against a median of 31. The pacers are suspected (below) |
| A read at 1.5M operations per second, depth 4, once sent | 4 ms: two idle round trips, the client's and the confirmation's | Typical **14 ms**; slowest 1% **168 ms** | Computing 23%, sending 15%, stolen 10%, idle 35%. Of a read's time there, the confirmation takes 7.0 ms, the queue 0.7 and execution 0.06 | Computing 11%, sending 10%, disk 3%, stolen 13%, idle 52% | Slower machines. On the worst, 59% was stolen and a confirmation took 87 ms, presumably in its tunnel's queue. 5% of all requests were late and 1.1% failed |
| Crash: slots served again | 0.2 s: the lease's remaining 0.2 to 0.25 s | 0.21; 0.22; **0.22 s** | Waiting for the lease. Claiming and reading the last records take 0.04 s | | No tail |
| Pause of 15 s: the same | 0.2 s | 0.28; 0.28; **0.28 s** | The same, and 0.02 s | | No tail |
| Silent zone, at 750,000 per second: the same | 0.2 s | 0.33; 0.94; **1.03 s** | The same | | The replicas reported leases as expired after 0.23; 0.47; 0.99 s. The last owner was the one with 56% stolen. Its jitter had presumably lengthened its [silence timeout](detection-timeouts.md) |

The last three rows count the claimants' log lines, each for a range of slots. Clients got their first answers after 0.37; 0.42; 0.49 s in the pause, which includes their timeout of 0.25 s.

So the takeover is within twice its limit, apart from one owner. **The tail is the problem, and its cause is slow machines.** At any time, 5 to 10 of the 60 compute machines had 25 to 59% of their CPU time stolen.
Each has 1.7% of the traffic, so one is enough to make every window late. The median machine mostly waits for a confirmation.

## What broke at 2 TB

Nothing was lost or wrong. All generators checked their answers for 24 minutes. A recorder's history of 5.0M operations through all faults was linearizable, and its longest gap was 7.8 s.
A uniform sample of all players then had 4.46M right answers and no wrong one. Another 44,000 reads failed, most by a timeout of 10 s, and one slot answered none of them for 48 s. They ran beside the load, on two connections to each node.

**Recovery time, as defined, cannot be measured there**, because 2 to 7% of the requests were late without a fault. The table gives it anyway, beside what can be seen.

| Fault | Rate; depth | Slots served after, s | Late requests of the fault's slots: before; first second; later | Recovery, s |
|---|---|---|---|---|
| Crash | 1.5M; 4 | 0.22 | Under 1%; 36%; up to 11%, mostly after 40 s | 20 |
| Pause of 15 s | 1.5M; 4 | Not evaluated; first answers within 0.64 | 1%; 46%; up to 65% until the return | 21 |
| Pause of 15 s, another node | 1.5M; 8 | 0.28 | Under 1%; 37%; under 1% in most seconds | 5.4 |
| Crash, with 2 GB of new keys in one slot | 1.5M; 8 | 0.31 | Not recorded. Checkpoints were on, so it was not a pure log tail | |
| Crash | 750,000; 8 | Not evaluated; first answers within 1.2 | 9 to 28%; 41%; up to 15% | 20 |
| Silent zone for 40 s | 750,000; 8 | 1.03 | 6 to 13%; 47%; 10% | 60 |
| One zone 40 ms slower | 750,000; 8 | Moved within 1 s of the decision | 2%; 20%; 5 to 13% | 37 |
| One zone's disks at 10 IOPS | 1.5M; 8 | No takeover | All slots: 4%; 5 to 13% during the fault | |

| Find | Evidence | State |
|---|---|---|
| Load stayed on a starved node, and more was moved to one | One node shed 660 pipelines per second for minutes. It was evacuated, and got its slots back 4 s later. Another, with 56% stolen, went from 273 to 318 slots | 93feeefd and 9874815d move load away from a saturated node, and give it none. They have not run on separate machines |
| A drain takes 0.8 s with 33 GB, but overloads the two successors | One of them, with 30% stolen, then shed 391 pipelines per second | The same |
| Three running nodes were taken over, and single nodes were evacuated and restored five times | The controller's log | Not investigated; starvation is likely |
| A dead storage node's 14 GB were rebuilt at 17 MB/s | 81 of 205 slots after 8 minutes, which included a restart by the zone's loss. The sources gave most of their reads to loading compute nodes, and were half idle | [Open](storage-rebuild.md) |
| After a silent zone or an evacuation has ended, the successors lack a third of all hot keys | 7M and 6M were awaited. The first had fallen below 0.5M three minutes later | [Fixed](warm-returns.md) |
| Halving the rate and doubling the depth saved little | The tunnel went from 60 to 52% of a core, and the packets sent from 17,000 to 13,000 per second, of which 2,500 were replies | Open: confirmations and appends follow the clock, not the load |
| A read of the log met a recycled WAL segment | One warning, and needless snapshots | Fixed in 1ba68a56 |

**Mistakes.** One command to all machines took 40 s, so a run started late and left a second generator running beside the next. At that accidental 3M operations per second, 15 to 25% were late,
and a crashed node's slots stayed late for the whole minute. The limit on fetched output cost the reports of 17 generators in the first runs and of 6 in the next; their logs were searched for wrong answers.
The zone's loss was not run at the full rate, and the disks were not limited.

## Scaling

`game` in a closed loop for 12 s, with one event loop and 200,000 players for each compute node. Every two compute nodes have one storage node, two generators and one leaderboard of 200,000 members.
The large cluster and three small ones ran at the same time, all on machines of 2 cores. Figures are thousands of operations per second for each compute node.

| | 6 nodes: median (range) | 102 nodes | Ratio |
|---|---|---|---|
| Zipf 0.7, depth 16 | 69 (54 to 80), nine runs | 36, 36, 43 | **52%**, against a target of 80 |
| Zipf 0.99, depth 16 | 72 (64 to 81), nine runs | 17, 23 | 28% |
| Zipf 0.7, depth 1 | 14 (11 to 14), three runs | 4.9 | 36% |

The most was 4.4M operations per second, so 15M was not reached. No answer was wrong, and up to 0.07% of the large cluster's requests failed. In a third run at Zipf 0.99, 18 generators gave no report.
A closed loop gives each node a fixed share, so it runs at the pace of the slowest. That one had 55% stolen and a mean request time of 200 ms. The median node had 16 ms, and its event loop was 35% busy, against 51 to 58% among 6.
The runs are shorter than a balancing interval. So this shows the slowest of 102 machines against the slowest of 6, and does not show whether the software would scale on equal machines.

## A tenth

Six compute nodes (4 cores, the default `--max-memory` of 7.1 GB) and 24 storage nodes of one core, at depth 4. Healthy reads took 12/37 ms. The build is 9aff8ce2. The times of these faults were recorded up to 0.08 s late.

| Fault | Disks | Slots served after, s | Recovery, s | Collateral, s | Cause of a miss |
|---|---|---|---|---|---|
| Crash | Unlimited | 0.27 | **0.35** | 0.15, against 0.10 in the 15 s before | |
| Pause of 15 s | 3,000 IOPS, 125 MB/s | 0.33 | 2.55 | 1.6 | One successor had 2,800 misses per second. Its lists had 4.3 GB, and followed keys may take 3.55 |
| Silent zone with the leader; one of its nodes had no slots | The same | 0.3, and 1.2 for a range that then moved | 7.95 | 5.75 | Every commit needed both remaining one-core storage nodes, and read p99 stayed near the threshold of 100 ms |
| One zone 40 ms slower, 80 s later | The same | 0.7 | 4.45 | 2.6 | The successors were cold again and refused fetches, so the slots went back to the slow zone after 3.7 s |
| One zone's disks at 10 IOPS, in an earlier build | | No takeover | | 0.05; 34 timeouts | |

The crashed node needed over 8 minutes to get its slots back. A recorder found no linearizability violation in 487,000 operations. It reported seven gaps of 10 to 18 s, but wrote to each slot less than once a second at random,
which can explain them. At 2 TB it wrote eight times as often, and saw none. Storage machines got a second core for that run because of the third row.

### Successors never became warm

With 350,000 hot keys on a node, the first build's successors gained under 100 keys per second net, since logins add 200. A full list would have taken about an hour.

| Change | Its own gain | Kept |
|---|---|---|
| The compute node's pacer allows twice the jitter of each latency. It had taken noise for congestion, and stayed at its minimum | Loading went from 5 to 75 MB/s, but mostly for scans. In the model, the rate goes from 41 to over 70% of a quiet network's | Yes |
| A successor reads on six streams instead of one, which start at scattered slots and so reach several replica sets | About 650 keys per second net beside scans, and 1,300 on a fresh cluster without them. No run had only the pacer's change on a fresh cluster | Yes |
| At most four confirmations for each round trip | Confirmations went from 9,300 to 3,700 per second, and packets from 40,000 to 36,000. The kept rule uses the shortest of all round trips, and sends about 4,900 at 2 TB. Latency did not change measurably | Yes |
| Storage does not yield the core before a small read | None in 20 s | No |
| Keys may run 7 ms ahead of the read limit | None in 20 s; 15% in the model | No |
| Scans wait for 10 ms after each key | None in 20 s | No |
| Keys get the floor of a recovery | None in 20 s | No |
| Keys bypass the read limit | 2,900 keys per second | No: the limit protects the fetches on a cloud volume |

The first guess, a floor that favoured scans, was wrong. A trace of the scheduler showed that the [read limit](read-priorities.md) was 20 to 40 MB/s on disks that have none.
It takes a read of 15 ms for a stall, and on a busy core with steal such reads are common. **That is what stands in the way of faster warming**: the limit cannot tell a late thread from a throttled volume.

### The preload

The first build took 378 to 498 s for each node. In seven of the eight replica sets, the third replica was dropped for lagging and never caught up during the load. One then needed 15 more minutes.
With 9aff8ce2 it took 287 to 463 s, no replica lagged, and the runs took 14 GB on a node instead of 16 to 20. The storage nodes' single cores were the limit in both.

## A tenth, again

Commit b1dbc1ce, with the same compute nodes and default settings, storage nodes of two cores, and six generators. It ran 18 minutes at 150,000 operations per second and depth 4.
These machines were more starved than the first ones: one compute node had about 30% of its CPU time stolen throughout, one storage node 60%, and the generators 7 to 44%.

| Phase | Limit | Half; 90%; last | Before | Where the time went |
|---|---|---|---|---|
| Preload, by compute node | 130 s | 290; 379; **379 s** | 463 s for the last | Waiting for commits of 25 to 80 ms. The last two nodes had the slowest ones |
| Warming the successors, to 99% of the lists | 17 s, and a minute until keys are listed | About 137 s; the last by **188 s** | 279 s at 2 TB | Sampled every 50 s |
| A read, once sent | 4 ms | Typical **18 ms**; slowest 1% **93 ms** | 12; 37 | The median compute machine was 66% busy, half of it in the server, and had 10% stolen. A read waited 10 ms for its confirmation and 2.4 in the queue |
| Return of a crashed node, at 3,000 IOPS | | **152 s** from its start | Over 8 minutes | Loading its hot keys |

| Fault | Disks | Slots served after, s: half; last | Late in the first 2 s | Recovery; collateral, s | Late in the 10 s before | First run's recovery |
|---|---|---|---|---|---|---|
| Pause of 15 s | Unlimited | 0.42; 0.42 | 0.55 s | 4.15; 22.9 | 0.85 s | |
| Pause of 15 s | 3,000 IOPS | 0.36; 0.46 | 0.60 s | **1.45**; 9.05 | 1.55 s | 2.55 |
| Silent zone with the leader | Unlimited | 0.48; 0.59 | 0.95 s | 20.35; 19.2 | 3.7 s | |
| Silent zone with the leader | 3,000 IOPS | 0.60; 0.72 | 1.25 s | **5.2**; 4.15 | 5.05 s | 7.95 |
| One zone 40 ms slower | Unlimited | 1.2; 1.3, from the first of two changes 0.3 s apart | 1.4 s | 48.85; 46.85 | 1.55 s | 4.45 |
| Crash | 3,000 IOPS | 0.36; 0.50 | 2 s | 51; 49.9 | 6.3 s | 0.35 |

**The fixes hold.** The default `--max-memory` held all but 0.7% of the followed keys at worst. After a pause, a successor had about 600 misses per second instead of 2,800. After a zone's return, the median node lacked 1 to 5% of its hot keys instead of a third.

**The targets are still missed.** From 8 to 63% of the windows were late before any fault, so most of each recovery time is not the takeover's. Two rows show more than noise:

- After the crash, the starved node was a successor. With 1.5 times its load it shed 135 pipelines per second, and its requests took 56 ms against 11 on the others, for three and a half minutes.
  Before that it was too little late for [load to leave it](starved-nodes.md), and afterwards that rule skips a node that holds another's slots. This is L11. The next step is to let such a successor pass slots on.
- With the slow zone evacuated, three of the four remaining nodes took 31 to 37 ms for a request, and 2 to 50% of all requests were late. Their machines were 72 to 81% busy or stolen, and each tunnel has one thread. Which of the two was the limit is not known.

When the second zone returned, its nodes accepted their slots before their own zone's replica had caught up, and were taken over again, for an outage of 3.1 s. [A later change](warm-returns.md) makes them follow another zone's replica; it has run only on one machine.

No generator saw a wrong answer. A recorder's 10.8M operations through all faults were linearizable, and its longest gap was 5.1 s. Its check still failed, because 542 key groups had no final read:
one pass over the overloaded node outlasted `--final-read-timeout`, and slots moved away meanwhile. So the last writes to those groups are not verified.
