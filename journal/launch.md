# Tenfold growth, and its reversal

**Problem.** A launch multiplies the load by ten within 15 minutes while nodes are added. Only one doubling at constant load had been run.

## The limit

Everything that moves is read from the disks that hold it now. With 2 TB that compress to half, each of 30 volumes of 125 MB/s needs 800 s to read itself once.

| Work | Reads of one volume's contents | Least time |
|---|---|---|
| Ten times the compute nodes, at once | 0.9 / 3 | 4 minutes |
| The same in four steps; in many small ones | 1.65 / 3; ln 10 / 3 | 7; 10 minutes |
| Ten times the storage nodes: a sender and a confirming replica, for three zones | 0.9 × 2 | 24 minutes |
| 27M logins of 7 keys, if they missed | 210,000 reads per second, of 90,000 | Never |

So moved slots must be fully resident, and on such volumes the storage nodes must be added beforehand.

## Runs

The benchmark's `launch` suite, shortened: 20,000 players of 67 kB, of whom 10% and then all are online, a ramp of 90 s, and 3/3 nodes that become 9/6, 15/6, 21/12 and 30/12.
One run each. A slot then has one player, and its scan reads about 2.5 times its size, so the last rows have disks of 600 reads and 30 MB per second instead of 300 and 12.5.

| Build | Machine | Result |
|---|---|---|
| Moves with hot keys, all at once | Load average 110 | 11,700 TRYAGAIN replies from the first login after a move. The second and third steps moved 156 slots, and the fourth took 89 s. Timeouts followed, mostly for lack of CPU |
| All keys, two peers at a time | Ten cores | No failure, but 10 slots moved: the successors' hot keys had all disk reads |
| Those scans before successors' keys, at storage | Ten cores | No failure; see the next table. The busiest node had twice its initial rate at ten times the load. The shrinking moved 212 slots in 60 s |
| The same order in the compute node's pacer | Load average 40 to 100 | Similar growth. The shrinking moved its 14,744 slots in 29 s, and in another run 5,711 in 75 s. No TRYAGAIN, but 170,000 to 200,000 timeouts |

| Compute nodes | Slots moved | Half, s | 90%, s | Last, s | Limit, s |
|---|---|---|---|---|---|
| 3 to 9 | 10,918 | 17.3 | 17.8 | 17.8 | 15.8 |
| 9 to 15 | 6,555 | 12.8 | 12.8 | 13.3 | 10.5 |
| 15 to 21 | 4,687 | 8.2 | 10.3 | 10.3 | 8.2 |
| 21 to 30 | 4,918 | 8.3 | 9.3 | 9.8 | 8.5 |

The limit is 2.5 s in which balancing awaits further nodes, and the measured 110 kB of reads for each slot on three disks. There is no tail, since the preloads of one wave share the disks
and end together. With the nodes' 13 MB/s against a limit of 12.5 in a separate doubling, the time is disk time.

That table is from the third row. With `game` and 300,000 players, each step took 4 to 8 s and the shrinking 6 to 9 s, in two runs under the conditions of the last row, which had 43,000 and 60,000 timeouts.

**The latency target was met in none of those runs.** On ten cores, read p99 rose from 0.5 ms to 68 ms while 45 processes shared them, and the generator's own lag had a p99 of 13 ms. In the runs with timeouts, that lag was 22 to 34 ms.
So lack of CPU time is the likely cause, but that was not shown: the final build never ran a launch on an idle machine, and the suite's case of five minutes never ran.
Replica moves also cut the slot map into small ranges that then move separately, which gave up to 19 ranges per owner during a shrinking.

**Storage moves wait for the successors.** At constant load, 3 to 6 storage nodes took 54 s beside a doubling of the compute nodes, or about 12 s for each zone. During the ramp, two thirds of the first zone had moved after
135 s: successors always lack the keys of new logins, and those reads come first. Copies now share the disk equally with those reads.

## On an idle machine

32 cores, 40,000 players, 5,000 to 50,000 operations per second within 150 s, disks of 300 reads and 12.5 MB per second, and the same four steps. One run each:

| Build | Slots moved in each step | Busiest node, over its initial rate | Read/write p99 in ms: steady; growth; peak | Failed until the peak's end |
|---|---|---|---|---|
| Copies get half of the disk, also from handoffs | 0; 96; 4,985; 433 | 9.3 | 0.91/1.77; 1.98/3.15; 2.19/6.08 | 0 |
| **Handoffs first, and read from one replica** | 10,917; 6,554; 2,771; 4,589 | 2.8 | 1.01/1.89; **1.34/2.25; 1.14/2.40** | 0 |

The two changes were not measured apart. On ten cores the first build's predecessor had 17/27 ms during the growth, so the earlier peaks were lack of CPU time: the servers use 10 cores at the peak.
In windows of 6 s, read p99 is at most 3.1 ms, in those with a wave of handoffs, whose pauses take up to 44 ms.

**A handoff read 2.5 times its size.** I took it for readahead, which was [another waste](storage-amplification.md#scans-over-many-files). A log of each request showed digest requests: a scan without an owner's epoch counted as a backup's, so a peer
read every slot too, and each hedge between the two peers started that again. A confirmed slot now answers a handoff's target alone, as it does a successor. A planned snapshot hedges only after 1 s.

**The ramp down fails, in both runs:** 15,000 and 27,000 requests timed out or were shed between 216 and 231 s, before any node was drained. 36,000 players log out in 15 s, and each writes a save of 40 kB, which is about 100 MB/s.
Only 4 to 6% of the replicas had moved, so three storage nodes took nearly all of it, and write p50 reached 250 ms. I suspect their append throttle, since compaction can read only 12.5 MB/s, but did not confirm it.
The disks could not have moved the replicas in time: six nodes need 120 s of all reads, and the handoffs took them. A launch with the storage nodes added beforehand was not run.

After the ramp, the drains caused no failure, and read p99 was 1.2 to 1.6 ms. They moved only 1,033 slots in 60 s, because a permanent drain preloads all keys from the same disks.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What a target preloads | All keys, if the owner is in use and has loaded them. The owner's later scan reads them anyway, so this saves the reads of the hot keys | Hot keys: logins miss until the scan ends |
| Whether they fit | The target decides from its listing, and falls back to the hot keys | The controller: it knows only resident bytes |
| The order of the moves | Each node has two peers at a time | All at once: no relief until the end, and each step restarts the preloads. Moving the ready part of each range: eight times the changes of the slot map, and as many epochs |
| A crash meanwhile | The leader records the former successors in the commit that balances | Reports of warm ranges: a node would not know when to stop following, and a new leader would not know them. Changing the preferred node only at the move: successors would be matched one at a time, and far apart |
| Shrinking | One request drains the nodes and divides their shares | Drains and a rebalance: slots go to successors that drain next. Inferring it from the number of draining nodes: a shutdown looks the same |

Mock nodes, 60 to 600 with 150 storage nodes (`cargo test -p tercet-cluster --test controller launch -- --nocapture`):

| Change | Figure | Before | After |
|---|---|---|---|
| New nodes alternate by zone in slot order | Mean storage peers after one step | 8.3 | 4.1 |
| That, and a recipient's next donor is the nearest | Mean (most) peers after nine steps; ranges per node | 23 (78); 3.1 | 11 (33); 2.5 |
| The mean load omits slots that exceed it | Nodes without a slot at Zipf 0.99 | Some | None |

**A report from before a claim** showed the claimed range as empty, so a slot that had just been taken over moved on without a preload. The test of a crash during a scale-out found that. A report now names its highest epoch.

**Slow machines.** At 60 nodes, six had 30 to 56% steal, and one that was shedding got more slots, since it completed few operations. Saturation now multiplies the weights of a node's share. Only mock nodes have run that.

## Why a cold takeover delayed the other slots

[read-priorities.md](read-priorities.md#a-cold-takeover) did not find what occupied the connections. The nodes' request phases added up to two waiting requests, of 42 connections, and each node refused
730 fetches per second whatever else happened: 42 connections over 57 ms. A TRYAGAIN withheld its last byte for the 50 ms that end a pipeline.

It is now sent at once if storage refused the fetch. The refusal still covers the slot until the gap, so the order of requests is as safe as before. With 17 connections, a node then refused 1,500 fetches per second, where the
delay allows 310. At a quarter of the benchmark's load on ten cores, in alternation:

| Build | Collateral, s | Failed requests of other slots | Recovery, s |
|---|---|---|---|
| Before | 4.85, 4.30, 3.85 | 25,339, 24,606, 22,648 | 5.55, 4.85, 5.00 |
| After | 0.20, 0.15 | 0, 0 | 5.00, 5.25 |

At full load on an idle machine, collateral was 0.15, 1.45 (with 3.4% steal) and 0.25 s, without a failure. Recovery took 5.1 to 5.2 s, where an earlier build took 3.45 s; those were not alternated, and the
cause is not known. Logins and transactions with WATCH have several commands for one slot, so their errors still wait.

Two versions were wrong. One released every "not loaded" error, so the next command of a single caller failed too while a large key loaded. It also had no effect, because a failed fetch dispatches its command again, which looked like a retry.
redis-py retries at once on the same connection, and go-redis's refusal covers all slots, so their errors still wait.
