# The customer's size on separate machines

## Questions

One machine has one disk, one kernel and 125 GB, so it can hold neither 33 GB on each of six nodes nor separate links. Its takeovers with `population` are scaled down by 20.

1. **A tenth** (6 compute nodes, 200 GB, 150,000 operations per second). Does a takeover still take 0.3 s with 33 GB on a node, memory for a quarter of it, and separate disks and links?
2. **The customer's size** (60 compute nodes, 2 TB, 1.5M operations per second). What breaks only there, and where does the time go?
3. **Scaling.** Does a compute node among 100 serve 80% of what it serves among 6?
4. **A tenth, again.** The first run missed its targets because successors lacked hot keys: memory truncated their lists, a zone's return dropped a third, and the read limit slowed their loading.
   Those causes were fixed on one machine at a fiftieth of the size. Do the fixes hold with 33 GB on a node and separate disks and links?
5. **The customer's size, on limited disks.** The first run at 2 TB had unlimited disks, a raised `--max-memory`, no hot copies, and half the rate in a zone's loss. With default settings, do 30 volumes of 3,000 IOPS and 125 MB/s carry the healthy load?
   Is every slot served within 10 s after a crash, a pause, a slow zone, a lost zone, a second fault and a rolling restart? A tenth cannot answer that: it has too few machines to include the slowest, and a tenth of the traffic on each leaderboard.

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

## The customer's size, on limited disks

Commit 4bbb2173, with default settings and the layout of the first 2 TB run; the generators had three cores. `population` ran for 33 minutes at 1.5M operations per second and depth 4, with a timeout of 250 ms. A request is late after 100 ms.
Eight storage nodes stand for one of the customer's volumes, so each may read 375 times and 15.6 MB per second. That has two consequences:

- **Writes were not limited.** Eight WALs make 12,000 writes per second where one would share them. In a rehearsal, 375 writes per second raised the median write from 8 to about 50 ms.
- **One node's slots lie on only six to nine small disks.** Even at twice the limits, they have less bandwidth than on three of the customer's volumes. Only a zone's or the cluster's load has the stated total.

**Result.** Nothing was lost or wrong, and slots had a new owner within a second of a crash, a pause or a zone's loss. The customer's disks are saturated without a fault, so the faults ran on twice those.
A crash and a pause met the promise of 10 s. The slow zone, the second fault, the lost zone and the restart of everything did not, mostly because storage refused the fetches of slots that had just moved.

### Without a fault

| Read limits | Seconds | Reads; MB/s for each volume | Median disk | Read p50/p99; write, ms | Late; failed | Uncopied hot keys |
|---|---|---|---|---|---|---|
| None | 40 | 3,540; 153 | | 19/262; 21/312 | 2.8%; 1.0% | Steady at 3.9% |
| The customer's | 110 | 2,830; 70, in the last 50 s | 98% of its operations | 18/262; 19/262 | 2.1%; 1.1% | From 3.8 to 5.8% |
| Twice those | 70 | 4,590; 146, with the backlog | 80%, and 64% a minute later | 18/185; 19/262 | 1.8%; 0.4% | From 5.8 to 4.7% |

Fetches are only 600 to 700 of a volume's reads. At the customer's limits the rest read, in MB/s for each volume: compaction 25, updates of hot copies 21, scans 8, successors 8 and confirmations 2.
Twice the limits is the least that suffices. It leaves no reserve: after the slow zone, the median disk stayed at 79 to 99% until the end.

The disks did not cause most of the failures. **The owners of the three leaderboards did 65 to 85% of the shedding**, and machines with over 25% stolen did 14 to 20%. Each leaderboard gets 25,000 operations per second, a node's whole share.
Balancing should give such a slot a node to itself, but their owners had a median of 300 other slots. The rule for late nodes passed the leaderboards on instead: 11 nodes owned one at some time.

### Where the time goes

The shares are counted as in the first table. The last six rows are on twice the customer's disks.

| Phase | Limit, and how it is counted | Half; 90%; last | Compute node | Storage node | Why the last were last |
|---|---|---|---|---|---|
| Preload, by compute node; unlimited disks | 130 s, as above | 292; 480 s; **not finished after 665** | Computing 38%, sending 13%, stolen 3%, idle 32%. A request waits 47 of its 62 ms for the commit | Computing 49%, sending 10%, disk 6%, stolen 4%, idle 17% | Waiting for commits: 29 storage nodes lagged, and 8 became witnesses. Two of those [filled their disks](#what-broke) |
| First warming, by node, to 97% of the lists; unlimited disks | 17 s, and a minute until keys are listed | 88; 166; **172 s**, and two nodes over 420 | Computing 33%, sending 17%, stolen 7%, idle 22% | Computing 36%, sending 12%, disk 5%, stolen 4%, idle 32%. Hot copies read 7.7 GB/s, and successors 3.0 | One of the two had 29 to 48% stolen, and the other follows its slots |
| A read, once sent | 4 ms: two idle round trips | Typical **12 ms**; slowest 1% **93 ms** | Computing 25%, sending 16%, stolen 2%, idle 34%. The confirmation takes 6.4 ms, the queue 0.5 and execution 0.07 | Computing 21%, sending 12%, disk 5%, stolen 3%, idle 46% | More work, on the leaderboards' owners, and slower machines |
| Crash; pause: slots served again | 0.2 s: the lease | 0.24; 0.24; **0.26 s**, and all at **0.37 s** | Waiting for the lease | | No tail |
| Silent zone: the same | 0.2 s | 0.32; 0.45; **0.79 s** | The same | | Not investigated |
| A node and its successor crash: the 274 cold slots have their hot keys | 15 s: the 2.8 GB that were read, on six disks of 31 MB/s | 90% of the keys after about 50 s; under 1% late after **70 s** | One claimant: computing 43%, sending 21%, stolen 16%, idle 5%. It refused 10,000 to 37,000 fetches per second | At 85% of their operations. The load read 34 to 66 MB/s, of 75 to 149 | Waiting for the disks. Fetches took a third to two thirds of their operations, and successors up to 27 MB/s |
| A zone restarts: its nodes hold 99% of their followed keys | 17 s: 7 GB for each, through a tunnel of 416 MB/s | 356 s; **3 of 20 not after 624** | Computing 26%, sending 17%, stolen 4%, idle 34%. The median node loaded 25 MB/s | At 96% of their operations. Computing 22%, sending 12%, disk 5%, idle 44% | Waiting for the disks. Loads got 1.0 of the 4.7 GB/s that were read; updates of hot copies took 1.7, confirmations 0.5, scans 0.4 and the scrubber 0.25 |
| Everything restarts: a node refuses under 250 fetches per second | 24 s: one zone's 181 GB of hot copies at 7.5 GB/s | 155; 260 s; **6 of 60 not after 265** | Computing 36%, sending 20%, stolen 11%, idle 15%. All together refused 1.7M fetches per second | At 95% of their operations. Computing 20%, sending 11%, disk 3%, idle 53% | Waiting for the disks. Fetches took 52% of their operations. Hot keys got 1.4 of 6.4 GB/s, confirmations 1.2 and scans 1.0 |

So the takeover is within twice its limit for a node, and four times for a zone. **Warming is 5 to over 20 times its limit. The machines wait for disks whose operations go to other work.**

### The faults

The percentages are those of the late requests. Up to 2% of the other slots' requests were late in the 10 s before each fault, so the gaps and the last column include that noise.

| Fault | The fault's slots | Other slots, in 60 s | Longest gap of a slot: generators; recorder's writes | Recovery; collateral, s |
|---|---|---|---|---|
| Crash | Late for 0.5 s | 1.0% | 2.2 s; under 10 | 5.2; 17.5 |
| Pause of 15 s, of a leaderboard's owner | Late for 0.9 s, and up to 7% at the return | 2.4% | 3.5 s; under 10 | 5.95; 41 |
| One zone 40 ms slower for 60 s | 15% in the first 10 s, and 1.6% in the last | 3.4% | 9.95 s; **22** | 50; 36 |
| A node, and 1 s later its successor | 37% in 60 s, and 12% failed | 2.6% | **14.5 s; 54** | Over 60; 43 |
| Silent zone for 55 s, then killed | 60% in the first second, then 15 to 32%; 10% failed | 7.3% | **15.9 s; 47** | Over 60; 60 |
| Its restart | All slots: 6 to 15% for 210 s | | 9.5 s; **20** | |
| Rolling restart | Under 0.4% in most intervals of 15 s, at most 1.6% | 1.2% in 345 s | 5.4 s; under 10 | |
| Everything killed, and started 3 s later | All slots served 8.8 s after the start. 21% failed after 45 to 60 s, 5% after 2 minutes and 1.5% after 4 | | **47 s; 85** | Over 270 |

The slots of the two full disks are left out of the recorder's gaps. The lost zone did not have the controller leader. Its storage nodes had caught up after 28; 50; 236 s, and it had 90% of its slots after 240 s.

The rolling restart covered 6 of 303 nodes: the controller leader (0.6 s), three storage nodes (7 to 9 s until ready) and two compute nodes. One of those drained in 0.75 s. They had their slots back after 184 and 82 s, and were warm after 175 and 106 s.
`tercet check-restart` failed each time and was ignored: besides the full disks, it listed handoffs and missing hot keys. At those times, 60 compute nodes would take 1.5 to 3 hours.

After the single crash, the two successors held their new followed keys within 20 and 30 s. The crashed node had its slots back 93 s after its start, and was warm after 184 s.

### What broke

| Find | Evidence |
|---|---|
| **Two witnesses of one replica set filled their disks, and never caught up** | In the preload, the owner dropped two replicas for lagging, 12 s apart. Their witness logs grew to 11.0 and 14.6 GB, beside 14 GB of runs on disks of 25 GB. A witness log stays until its last slot has caught up, and after 40 minutes both still had about 25 such slots. The 205 slots got `DISKFULL` repeatedly, once for 255 s. For about a minute reads got `CLUSTERDOWN` too. A restart of one witness took 354 s, in which it read at its limit. Another set's logs reached 10.8 GB, and it recovered |
| **The slow zone got its slots back after 3.7 s** | All 5,307 had moved within 0.6 s of the decision. The successors lacked 4% of their followed keys, so their fetches quadrupled, and storage refused some at 27 to 31 of the 40. That counts as overload, although only three shed load. The zone then kept 3,800 to 4,600 slots, with commits of 46 ms |
| **The rule for late nodes uses up its allowance, and moves slots to cold nodes** | The cold start gave 20 nodes a slot limit within 35 s, which is the maximum. After `tercet rebalance` there were 14 again within 5 minutes. Without a fault, 2,548 slots moved in 4 minutes. Eight running nodes then had no slots, four of them with at most 5% stolen, and 15 had over 400 |
| **It was too slow for nodes that were starved** | Two machines had 42 to 70% stolen for 24 s. They kept 81 and 98% of their slots, and 5 to 7% of all requests were late after 10 s. Why they kept them was not found |
| **A takeover ignores a slot limit** | A node with 55% stolen had been relieved of all slots. The zone's loss gave it 221, and it kept most for 45 s |

These are all the slots that were unserved for over 10 s. For the generators that means no answer within their timeout, and for the recorder, which uses 256 slots, no acknowledged write.

| When | Slots; longest gap | Cause |
|---|---|---|
| No fault | 342; 20 s, and 1; 10.5 s | The two starved machines, and a third. They answered, but too late |
| No fault | 4; 13 s | The rule for late nodes moved them to a node that lacked their keys, and storage refused its fetches |
| Slow zone, and a minute later | Three of the recorder's; 22 s | They had moved in the 40 s before. Their replicas were at the read limit, and their owners refused 900 to 14,000 fetches per second |
| Second fault | 3; 14.5 s, and three of the recorder's; 54 s | The same, on the cold claimants |
| Lost zone, and its return | 27; 15.9 s, and four of the recorder's; 47 s | The 27 and two of the four were on the starved node, which was also cold. One was on a node that had restarted 110 s before, and one had moved to replicas at the read limit |
| Restart of everything | 11,570; 47 s, and 251 of the recorder's; 85 s | No owner for 9 to 12 s, and then refused fetches. The recorder still had such gaps after 4 minutes |
| From the preload on | 205; 255 s | The two full disks |

Five running nodes were taken over. For the first four, two replicas had reported expired leases at that moment, so the controller followed its rule.

| Node | What its machine showed |
|---|---|
| In the preload | 16 to 26% stolen while it wrote at full speed. Nothing else stood out |
| In the cold start | 3 to 6% idle, 12 to 16% stolen, and 200 to 400 TCP retransmissions per second |
| With 481 slots from late nodes | 47% stolen in that second, and 2,700 retransmissions. It had 45,000 commands per second, and its tunnel used 70% of a core |
| With 410 slots, 3 s after its predecessor's drain | Its tunnel used 78% of a core, and 1,800 retransmissions followed |
| As a claimant | Its machine had lost its links to about 20 others, and was replaced |

### Checks

The generators checked 2.83 billion answers, and none was wrong. One recorder's 3.9M operations through all faults were linearizable, and all of its final reads succeeded.
A second recorder's 3.2M were linearizable too, but the restart of everything interrupted 422 of its final reads. Both checks fail for the gaps above.

A uniform sample of all players then had 2.4M right answers, and 29 for absent keys. All 29 belong to the one part of the preload that had failed with `DISKFULL`, by slot and by command index. No such player had been online.

The kernel killed no process, and none exited by itself. Peak resident memory was 10.2 GiB of 16 on a compute node, 0.9 GiB on a storage node and 44 MiB on a controller.

**Interventions and mistakes.** Moves were frozen for the preload, and `tercet rebalance` ran once before the measurements. One full storage node was restarted twice, and had files moved to a second disk three times. It and the set's complete replica had no read limit from the second fault on, and the other full node none from the restart of everything.
That set has 1.25% of the slots, and is in every figure. The preload retried into the full disks, which cost three minutes. Each measured run opened its connections during the last 4 s of the one before, which made up to 2% of those requests late.
The faults followed each other before the successors were fully warm. A zone's loss without warm successors, the loss of a storage node, stalled disks and a 2 GB log tail were not run.
