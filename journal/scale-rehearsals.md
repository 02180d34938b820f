# What broke at each size

The machines are VMs whose traffic passes through a single-threaded tunnel: idle round trip 2.1 to 3.5 ms, 184 MB/s
in one stream, and up to 25% steal. Every figure is from one run.

The fault sequence: kill 5% of the compute nodes, pause another 5% for 15 s, add 40 ms and 1% loss to one zone and
remove them, cut off the leader's zone, separate all zones, heal. Servers have one core. A gap includes the time
between probes, about 0.8 s (1.1 s in the last two rows).

| Machines | Processes | Code | Checked operations | Longest gap | Healthy owners replaced | Leader cores, mean (worst second) | Slowest propagation |
|---|---|---|---|---|---|---|---|
| 12 | 21 | 8a048d5 | 0.13M | 5.3 s | 0 | 0.03 (0.22) | 0.32 s |
| 100 | 288 | f7e5fe1 | 2.2M | 3.0 s | 0 | 0.07 (0.19) | 0.58 s |
| 270 | 3,105 | 4e80e57 | 22M | **54 s** | **up to 14** | 0.77 (2.15) | 64 s |
| 100 | 1,098 | 5efcbd9 | 5.8M | 8.5 s | 0 | 0.38 (0.71) | 2.6 s |
| 112 | 2,988 | d6084a2, d82ab15 | 22M | 2.8 s | 0 | 0.64 (1.37) | 3.1 s |
| 1,000 | 3,033 | 8c53878, a64db1e | 29M | 3.7 s | 0 before the heal | 0.62 (1.13) | 1.04 s |
| 112 | 2,988 | 30792a4 | 22M | 2.7 s | 0 | 0.36 (1.33) | 2.4 s |

The mean is that of the busiest phase. No history had a linearizability violation. In the second run the load
started late, after the kill and the pause, and leader CPU and propagation were not evaluated after the heal. The runs with 1,098 to 3,105 processes on at most 270 machines put 11 or 12 processes on each
core, four times the planned density, to get the leader's load of 1,000 machines from fewer.

## 12 machines: the recorder

The servers had recovered 2.4 s after the cut. The other 2.9 s were the recorder's: clients of the deposed owners
used up each group's limit of unresolved writes, and the shared probe schedule. Probes now follow acknowledged
writes, and retire a full group.

The recorder for one machine could not be used at all. It connects to every node and reads `CLUSTER SLOTS` ten times
a second on each connection, which is 190 KB with 2,000 nodes. Separate keys per recorder would need no clocks, but
then no two machines ever observe one key. Assuming an offset of tens of milliseconds would hide most stale reads.
Measured against one node's `TIME`, the uncertainty was 5 to 9 ms, drift included.

## 270 machines: a metastable overload

The kill, the pause and the slow zone had gaps of at most 3.1 s. Then a few slow machines reached 100% CPU, and
stayed there for minutes after the last fault. 312 slots broke P5, and 3,419 key groups had no final read.

| Cause | Evidence | Change |
|---|---|---|
| One replica set without two reports made the leader consider itself isolated | 11 transfers, each restarting all timers and sessions | 5% of the slots must be affected |
| The leader's own broadcasts looked like a slow zone | 6 transfers, five at 17 to 36 ms | The threshold and its duration grow with the sessions |
| Eight slots of a slow node went to eight strangers, each of which then renewed leases with the same overloaded replicas | Those machines sent 3,300 packets/s, up from 1,300 | Only as many new recipients as the load requires; balancing waits for 2.5 s without a membership change |
| A recovered node without slots looked lightly loaded | By reading | Its own slots count before they return |
| Handshakes were abandoned after 1 or 2 s and started again | One storage node got no topology for 64 s; the timeout is the presumed cause | Only the SYN is repeated early; a handshake gets 5 s |
| The recorder added three polling clients for every node that ever held one of its slots | 7.8M MOVED replies; its packet rate doubled | One client, which polls once a second while the node has none |

These were changed together. At the same density on 100 machines there was then no leadership transfer and no
violation. That does not prove the fix at 3,000 processes: the leader had a third of the load, and fewer machines
include fewer slow ones. Up to 85 of 735 nodes were still evacuated as degraded without an injected delay, and the 8.5 s gap
coincides with a claim that timed out twice. All other gaps were under 3.9 s, or began in that same second.

In that gap, a claim served some slots of a range and not others, whose replica presumably lagged. Catch-up ran at
low priority on both ends, handshake included, on a saturated core. It now runs at normal priority. Together with the
new evacuation rules, that gave the first 112-machine row: exactly the slow zone's 631 nodes were evacuated.

One option was dropped: no balancing for 60 s after a failure. It left nodes at 1.9 times the mean in the
5,000-node test, whose limit is 1.2.

## 112 and 1,000 machines: healing

In the first 112-machine run, a controller without a quorum used 0.6 cores: its zone's nodes replaced their working
connections every 2 s. Followers now send heartbeats to nodes without a leader, which cut that to 0.14. After a heal,
each controller still spends about 1 ms of one thread on each of thousands of TLS handshakes. That is the worst second
of leader CPU, and the slowest propagation. Session resumption was not tried.

On 1,000 machines each network change took so long that the partitions came 45 s late, and the heal after the load.
Allow for that next time. Links returned over 11 s, so replicas reported owners that they could not reach yet, and
1,961 nodes lost slots or claims. The 2 s for reconnecting assume a heal that is simultaneous. Claims of 487 nodes
timed out 2.4 s after the last link. The final reads succeeded, and slots were still moving 9 s after that link.
The 14 gaps of up to 3.7 s began 8 s after the zone cut, with no takeover; their cause was not found.

## Packets per operation

Per compute machine, in a closed loop at Zipf 0.7 and depth 1. Storage packets are those counted on storage machines.

| Compute nodes | Operations/s | Packets/s | Of these, storage | Compute process, cores |
|---|---|---|---|---|
| 6 | 40,000 | 21,200 | 3,500 | 0.63 |
| 18 | 33,000 | 26,600 | 3,900 | 0.51 |
| 60 | 21,000 | 29,300 | 4,100 | 0.37 |

The guess was that appends spread over more storage nodes. But each compute node has three at every size, and so 60
lease messages a second. Seven eighths of the increase per operation is client traffic. An operation needs two TCP
segments, yet the count is below two, so the tunnel evidently merges segments for one peer. With 60 generators it finds
fewer to merge. This was not isolated by running 6 nodes with 60 generators. A closed loop also runs at the pace of the
slowest machine, and one of the 60 nodes held little but the 2 GB slot. Nothing was changed for this.

## `game` on 19 machines

With 6 compute and 3 storage nodes, 13 GB of data and 25,000 operations per second and node:

| Case | Result |
|---|---|
| Saturation, per node, Zipf 0.7 | 46,000/s at depth 1, where the tunnel is the limit; 164,000/s at depth 16 |
| Outage after a crash, a pause, a partition of the leader's zone | 1.8 s, 2.2 s, 3.6 s |
| One zone's disks at 10 IOPS for 60 s | No failure; write p99 37 ms, as in the following healthy phase |
| 40 ms and 1% loss | 13% of the requests timed out at 250 ms. The four other nodes then run at 80% of their tunnels' limit while they load the evacuated slots |
| Doubling, with the new nodes on the same machines | Only MOVED, but 90% complete after 35 s. A handoff loads its data first, here at 150 MB/s in total |

On one machine, doubling three nodes with 1.1 GB took 3.7 and 4.0 s, with only MOVED. Servers and generator shared
eight cores, and p99 reached 1.1 s meanwhile. Scale-out time is therefore proportional to the data. Handing off
before loading, as an evacuation does, would bound it at the price of fetches; that was not tried.

In an earlier run the binary was on the throttled disk, and one storage node stopped reporting for 28 s. The VMs
reclaim idle pages, so it was probably paging code in. With the binary and logs in memory this did not recur.

## One machine

| Compute + storage | Idle CPU, compute | Idle CPU, storage | Longest gap when the leader's zone is killed |
|---|---|---|---|
| 60 + 30, three runs | 0.67 to 0.97% | 0.40 to 0.63% | 1.6 to 2.5 s |
| 450 + 30, on 8 cores | 0.96% | 1.9% | 3.9 s |

Idle time is mostly wake-ups for lease renewals and timers; no function of Tercet has over 2% of the profile. A
storage node's grows with its lease holders, 45 in the second row.

With 450 nodes, Pub/Sub relays delivered 100 messages in order to every node, from each of three publishers, and no
node had more than 109 open files. When 10,000 connections of one single-threaded node sent `CLUSTER SLOTS` at once,
nothing failed, but its other requests stalled for 0.24 to 0.28 s. Three quarters of that profile is system calls.

## The customer's size: 154 machines, commit 935e21d

At 1.5M operations per second and pipeline depth 4, two things broke. Outages reached 49 s.

**An unpaced preload.** At about 2.5M writes a second, replicas were dropped for lagging, commits timed out, and
every generator's preload failed. The generator does not resend after UNKNOWNOUTCOME, so the next run counted 16,547
wrong answers; those inspected were missing keys. They were not matched to failed commands one by one. On a fresh
cluster, a preload paced to 2M a second had no failure, and a billion operations then had no wrong answer.

**The cluster did not recover from a slow zone.** The delay lasted 32 s. Two minutes after its end 10% of the requests
still timed out, and thousands of slots were loading or in handoff; stalled disks had been added by then. The
controller counted at least 99% of the slots as served in each sample read. The likely loop, not confirmed by an experiment:

1. Even when healthy, single nodes were evacuated as degraded, because a busy tunnel lengthens lease round trips.
   controller-failure-detection.md assumed that this signal does not rise with load.
2. The evacuation gave the other 40 nodes half as much load again, in slots that were not resident. Fetches add packets.
3. Loading slows down when commits are slow, so those slots stayed non-resident. One load took 264 s.
4. Overloaded nodes were then evacuated in turn, which discarded what they had loaded.

[handoff-evacuation.md](handoff-evacuation.md) has the fixes. With the first of them (ad1e7ed), six nodes at 25,000
operations per second each and depth 1 had an outage of 0.45 s and 0.06% timeouts, down from 13%. Their two-core storage
machines were saturated, though, and a crash with a 2 GB slot was not loaded after 45 s, with 10% timeouts. Starved scans
now move to normal priority; that case was not repeated.

At 30792a4 the 60 nodes had an outage of 0.57 s and recovered. That run used depth 8, which leaves the tunnels more
headroom, and 103 GB in place of 130, so it does not show the fixes' gain alone. A lost zone still caused timeouts for as
long as it was lost. Its slots took 40 s to load, against about 15 s in the evacuation; that was not profiled. The slot map ended with 364 ranges, counting epoch boundaries.

Saturation was measured right after the faults, to save machine time. That was a mistake: it gave no usable point.

On 19 machines, one slot of an evacuated zone stayed in handoff for about 20 s, which kept the cluster's write p99 at 50 ms.
Presumably it held a 5M-member leaderboard, which is loaded before the handoff.

The first Pub/Sub groups were blocks of 64 node IDs. The last block could be small, and its members then relayed
for every publisher. Groups are now residues of the ID; the 450-node figures above are from before that change.

## Short leases and groups at 3,000 processes

The same fault sequence, after leases went to 250 ms and slots moved in groups. The load now ends on a signal, after the heal, whose links
return in five steps over 10 to 13 s. Probes no longer wait for a client's next pipeline, so a gap includes about 0.5 s of probing. One run each:

| | First | Second | Third |
|---|---|---|---|
| Machines, processes | 109, 3,015 | 109, 3,015 | 103, 303 |
| Compute processes per core | 14 | 14 | 4, as planned for 1,000 machines |
| Busiest compute phase, median machine | 2.4 of 3 cores, and 0.4 stolen | The same | 0.3 of 1 core |
| Successful operations; wrong answers | 13.6M; 0 | 13.9M; 0 | 1.1M; 0 |
| Longest gap: kill, pause | **10.0**, 3.2 s | 2.0, 2.3 s | Under 1 s |
| Slow zone, zone cut | **11.1**, **16.8** s | 9.3, 9.2 s | Under 1 s, 2.25 s |
| After the last link has returned | 3.4 s | 3.5 s | Under 1 s |
| Healthy owners replaced (of these, from the heal on) | 72 (6) | 56 (12) | 0 |
| Running claimants replaced | 1,604 | 162 | 2, whose links had not all returned |
| Leader's cores: busiest phase (worst second) | 0.51 (0.69) | 0.75 (1.33) | 0.17 (0.26) |
| Slowest propagation outside partitions | 10.6 s | 4.0 s | 0.62 s |

The third run did not cut off the leader's zone. Its slowest propagation during the heal was 1.2 s.

**The first run broke P5 in 232 gaps.**

| Cause | Evidence | Change |
|---|---|---|
| The leader starved proposals ([controller-scale.md](controller-scale.md#starved-proposals)) | Most claims served within 1.2 s, and 1,261 claimants were replaced at 2 s all the same | Proposals go first |
| The claim timeout ignored load | Each replacement went to a node without connections, on the same busy machines | 4 s while other claims complete |
| The leader's two-core machine was saturated by 21,000 packets/s | Every session timed out when a script started there. Reconnecting took 12 s, and 2,219 nodes were recorded as down | Four cores in the test |
| That looked like a heal | The 10 s gap after the kill ended 12 s after the reports had returned | [detection-timeouts.md](detection-timeouts.md#partitions) |

These were changed together. **In the second run**, the long gaps were slots that went from claimant to claimant about once a second. A claimant
that is no successor first needs the topology and six handshakes, and after 1 s it counted as silent. It now has the claim's timeout. That change has run only
in the third setting.

None of the second run's 56 healthy owners was on the ten least busy of 51 compute machines, and the third run had none. The limit is CPU: at 14 processes
per core, idle nodes alone take a third of it. The 1.5 s timeouts of the older design hid that. So a dense rehearsal finds cascades, but does
not predict the gaps on 1,000 machines; and the third has only a tenth of their sessions.

## 1,000 machines with short leases, commit 63496df

One run of the same fault sequence: 2,184 compute nodes (4 per machine) and 822 storage nodes (2 per machine) on 957 one-core machines, three controllers with four cores each,
and 40 recorders, of which 39 had one core. The idle round trip from a recorder to 30 compute machines was 2.0 to 4.9 ms, median 2.7; a first connection took 30 to 51 ms.
Bandwidth was not measured. The median server machine used at most 0.26 of its core, and steal reached 41%.

The load ran for 470 s, the last 260 s after the heal. Of 47M operations, 38M succeeded, and the check found **no violation**. Most of the others were the 7.7M CLUSTERDOWN replies.

| Fault | Longest gap | Owners taken over | Leader's cores, mean (worst second) | Slowest propagation |
|---|---|---|---|---|
| None | Under 1 s | 0 | 0.32 (0.41) | 0.45 s |
| 109 nodes killed | Under 1 s | Those 109 | 0.31 (0.39) | 0.53 s |
| 109 paused, and resumed | 1.28 s | Those 109 | 0.31 (0.41) | 0.57 s |
| One zone slow, and restored | 1.07 s | 0; its 686 running nodes were evacuated | 0.39 (0.70) | **2.16 s** |
| The leader's zone cut off | 1.48 s | Its 695 running nodes | 0.29 (0.49) | 0.61 s in the other zones |
| All zones separated, then healed | Under 1 s after the heal | 0, but **16 fenced in handoffs** | 0.39 (**1.10**) | **3.17 s** |

The first links returned 6.7 s before the last were confirmed, and the check excuses that interval. So a slot was back at most 7.7 s after the first link. No topology change followed the heal, and the map
ended with 2,929 ranges. The gaps meet the aim of 3 s, where the dense rehearsal had 9.3 s. Four things missed, and none is fixed:

| Miss | Evidence | Cause |
|---|---|---|
| Propagation in the heal | 178 machines of one zone and 35 of another had the new leader's first version after more than 1 s. From 2.8 s after the election, every version took under 1 s | Links were still returning, and their individual times are unknown. Reconnecting adds to it: the four processes of one machine acted up to 1.3 s apart, which fits the 1.8 s attempt timeout and the 1.9 s between SYNs |
| 16 running nodes of that zone lost 58 slots without releasing them | Handoffs back to the cut-off zone began 1.1 s after the election. The release timeout of 1 s expired, and the targets fenced the sources. In the one range traced, that cost 0.27 s | The sources' machines were among the late ones, and `return_slots` does not require a source to have a session. The log of takeovers omits this case, since the target is already the assigned owner; only the nodes' logs showed it |
| The leader used 1.10 cores for one second | 1 to 2 s after that election, at 46,000 packets/s. A controller that had just lost the leadership reached 1.06 | Presumably the TLS handshakes, as before; not profiled |
| Propagation in the slow zone | Six machines had one version after up to 2.16 s. It was the evacuation's batch of 2,200 commands, and 1 s later the healthy leader had lost its quorum. Leadership went to the slow zone for 10 s; after its return two machines there took up to 1.09 s | The leader's machine went from 21,000 to 45,000 packets/s, with 55% steal and its tunnel at 74 to 93% of a core. Raft shares that tunnel, and presumably waited behind the broadcast for the 0.9 s of the quorum timeout |

Not tried: starting a return only when its source has a session, TLS session resumption, and splitting a large batch over several versions.

## A tenth of the customer's size

Six compute nodes (4 cores, 2 event loops, `--max-memory 8GB`) with 40M players or 33.6 GB each, and 33 one-core storage nodes. `game` at Zipf 0.99,
150,000 operations per second, pipeline depth 8, with 10 to 16% steal on the generators. The server predates that day's work on fetches and the load pacer.
One run each, in this order, without a wrong answer. Times are seconds.

| Case | Fault | First answer | Recovery | Collateral | Failed |
|---|---|---|---|---|---|
| Healthy: reads 16/57 ms, writes p99 62 | | 0.2 | | 0.35 in 55 | 0 |
| Crash, with 2 GB of new keys in one slot | 30 | 1.4 | **27** | 15 | 0.4% |
| Pause | 15 | 1.5 | **18** | 18 | 2.2% |
| The leader's zone silent | 40 | 2.6 | **All** | All | 3.3% |
| One zone 40 ms slower, while the last case's slots still loaded | 30 | 1.25 | All | 28 | 2.1% |
| One zone's disks at 10 IOPS, likewise | 30 | 2.1 | 14 | 23 | 0.5% |

The 2 GB slot answered within 1.7 s with the right values. Its replicas took checkpoints while it was written, so it may not have been a pure log tail.

**Recovery is limited by capacity.** A closed loop afterwards, with a quarter of the slots still loading, reached only 169,000 operations per second. A third of the healthy
requests miss, which is 1,450 disk reads a second and two thirds of a core on each storage machine, of which the server has 0.28 and the tunnel 0.16. They reached about 1,900.
Cold slots miss more and a lost zone takes a third of the machines, so fetches were refused as overloaded: 707,000 TRYAGAIN replies in the zone loss.
Meanwhile the claimants scanned their new slots at up to 100 MB/s, to keep only fingerprints. These machines serve the customer's rate, but have no reserve for a failure.

**Balancing made it worse.** A slot's weight counted its resident bytes, so a node whose slots had just returned cold looked light, and got more, also cold. The
minute of imbalance had run during the failure, and slots moved at once after three of the five faults. Now that minute starts when all slots are back, and if most
owners are full, each slot weighs at least an even share of the memory. Reporting evicted bytes would be exact, but a node does not know them for a slot it has not scanned.
Only mock nodes have run this.

**Doubling** the nodes, on the same machines, spread the traffic in 6 s, but with 403,000 TRYAGAIN replies and 2,396 timeouts. On one idle machine, with 3M players at
150,000 operations per second and depth 1, it took 4 s and gave only MOVED, with a p99 of 1.1 s over the 17 s run. At a load average of 50 on its 32 cores, one of two generators got 5,100 TRYAGAIN
replies. So "only MOVED" holds only while storage has capacity for the cold half.

**Preload.** Each compute machine wrote its own node's slots (`--preload-slots`), which keeps requests out of the tunnel. That took 18 to 27 minutes,
depending on the processor, with the event loops as the limit, and no failure. Balancing gave the slowest node more slots, so moves should be frozen meanwhile.
The generator had needed 16 bytes for each player, or 38 GB at full size.

**Disk.** For 18.3 GB of live data, a storage node held about 18 GB of runs. No sample had less than 4.9 GB of its 25.7 GB free, with `--max-retained-wal 256MiB` and the 2 GB slot.
It had written 24 GB of WAL and 58 GB of runs.

## 60 compute nodes on one machine

| Storage nodes | 30 | 330 |
|---|---|---|
| Replicas with which a compute node renews, its predecessors' included | 3 | About 20 |
| Sockets of a compute node; of a storage node | 25; 36 | 73; 24 to 33 |
| Idle CPU of a compute node, beside little other work (at a load average of 160) | 1.05% (1.34%) | 1.95% (2.45%) |
| Of a storage node | 0.94% (0.96%) | 0.55% (0.61%) |
| Records per WAL write at 50,000 operations per second, all on one disk | 1.5 | 1.6, with eight times longer writes |

The difference is the lease thread's 400 renewals a second. Renewing less often where a node is only a successor was not built: the replica would
take the long intervals for jitter, and detect that node's own failure later after each takeover. On separate machines a storage node had 2.7 records per write.

When 10,000 connections of a node with one event loop sent `CLUSTER SLOTS` at once, none failed. That cost about 30 µs each, and delayed its other requests by up to 0.17 to 0.28 s.
