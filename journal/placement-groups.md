# Successors, and groups that move whole

## Problem

A failed node's slots were scattered over up to eight nodes so that they loaded quickly, rebalanced 2.5 s later, and
returned in four steps. Client libraries are tested against failovers, and saw several reshardings. Nothing said in
advance who would get a slot, so nobody could keep its large keys resident. Evacuations, scale-outs and cold starts all
waited for loading: a slow zone of 11.7 GB per node took 50 s to leave.

The scattering placement is last in the parent of "Move slots in fixed groups to their successors".

`clients-handoffs.md` compares the two placements with real clients.

## Where successors come from

1. **A function of the topology, such as rendezvous hashing.** Nothing is stored, but a successor would be a random node
   with other replicas, and a node would have several times the mean number of groups. Not built.
2. **A stored successor per slot.** Each failure and return then needs commands that rename successors, just when the
   leader is busiest, and a rule that restores the balance afterwards. Not built.
3. **One stored successor per node and other zone (chosen).** A group's candidates are its preferred node and then those
   two, and the first usable one after the owner is the successor. A failure changes nothing that is stored. A returning
   node is the successor by construction, and a group has one even while its preferred node is down.

Pairs are kept until one side has no slots, or a node has more than its share of predecessors. New pairs are matched in
slot order, which at bootstrap forms triples of neighbours that share their replicas.

Groups are halves by slot count. Halves by load would balance a failure better, but would move with the traffic, and each
move reloads large keys.

A second failure within one triple would leave three shares on its last node. So a successor is skipped if it would
exceed 1.9 shares and another node has a quarter of a share less. That group is then served cold. A first version
applied this to every group, and so sent a hot group, such as a leaderboard's, away from its warm successor in a single
failure. It now applies only from a node's second such group.

## Absent nodes keep their share

With 60 nodes, a successor is 47% above the mean, so the old balancing would have scattered its group after 2.5 s. Balancing
now looks only at preferred nodes, and ignores the shares of absent ones. A node that joins while another is absent inherits
that share whole, which is how Kubernetes replaces a pod.

The cost is that two nodes stay at 1.5 shares for 10 minutes after a scale-in, unless the operator runs `tercet rebalance`.
The controller cannot tell a scale-in from a restart. A cluster must be sized for that load anyway, since a zone loss causes it.

Mock nodes, 60 compute and 30 storage (`cargo test -p tercet-cluster --test controller -- --nocapture`):

| | Scattered | Groups | Due to |
|---|---|---|---|
| Ranges per node after 100 replacements at new addresses | 1.70 | 1.00 | Inheritance |
| Most storage peers of a node after them | 12 | 3 | Inheritance |
| Ranges in the topology after 250 takeovers on 7 nodes | 29 | 8 | Whole groups |
| Most storage peers after doubling to 120 nodes | 3 | 6 | Connections of successors |
| Most storage peers after growing from 3 to 60, one at a time | 18 | 27 | Connections of successors |

## When slots return

The controller cannot see whether clients know a node: most do not connect to one without slots. Their reconnection
backoff is exponential, so after an absence of D they try again within about D more, and Lettuce caps its pause at 30 s. A
return therefore waits as long as the absence, up to 30 s. A process that was only cut off still has its keys, and waits 2 s
at most.

That delay would leave a cold start on its first two nodes. An owner above 1.9 shares therefore gives slots back after
0.5 s, also while moves are frozen.

## Evacuating in steps

The guess was that a cheap cold slot needs no pacing at all. But a handoff from a slow node holds its requests for several
of that node's round trips, plus the time to drain and claim the whole range. So the controller now gives each target 256
slots every 100 ms, without waiting for the previous step. Moving whole groups is last in the parent of "Evacuate a slow
node in overlapping steps".

Reference cluster, three alternating runs each, threads not pinned:

```sh
tercet-bench compare --systems tercet --rate 200000 --zone-round-trip 1ms --threads 8 --connections 6000 \
  --wait-for-successors --duration 10s --fault delay:zone-a@3s+8s   # or lossy-delay, with a --phase for each second
```

| 40 ms slower | Whole groups | Steps |
|---|---|---|
| Longest pause of a slot | 0.71\*, 0.21, 0.20 s | 0.15, 0.11, 0.17 s |
| Failures | 4,141\*, 0, 0 | 0, 0, 0 |
| Healthy write p99 | 28\*, 5.5, 18 ms | 3.4, 5.3, 3.5 ms |
| Write p99, 1 to 2 s after the onset | 268\*, 131, 140 ms | 89, 83, 97 ms |
| The same, other zones' slots | 146\*, 30, 23 ms | 23, 9.8, 53 ms |
| Write p99, 2 to 3 s after the onset | 100\*, 6.5, 29 ms | 16, 6.9, 140 ms |
| Write p99, from 4 s | 8.6\*, 6.0, 4.2 ms | 4.7, 4.2, 9.0 ms |

| With 1% loss too | Whole groups | Steps |
|---|---|---|
| Failures, none on other zones' slots | 0, 56, 1,065 | 0, 156, 574 |
| Time with over 1% late requests | 1.10, 1.05, 1.10 s | 1.90, 1.45, 1.95 s |
| Write p99, 2 to 3 s after the onset | 15, 7.0, 7.1 ms | 46, 6.3, 55 ms |

\* 17% steal. The other runs had 0.2% or less.

Steps were kept: whole groups pause for nearly the 250 ms after which the clients time out, and slower machines would
exceed that. They cost 0.4 to 0.9 s under loss, presumably because each step can meet a retransmission.

Neither shows a write p99 under twice the healthy one within 2.5 s, nor other zones' slots within 1.25 times. Single
seconds without a fault varied more than that here, so pinned threads are needed to judge. The 140 ms hit all slots alike,
and was not explained. With loss, one retransmission of 200 ms nearly equals the timeout, and requests fail before detection.

## Rules that are gone

| Rule | Why it existed |
|---|---|
| Preloading at the first suspicion of a slow zone | To start loading 0.8 s sooner. Each false suspicion cost the owner an epoch |
| Three preload modes, and pacing on the target | To manage the hurry. One timeout and the steps above replace them |
| Returns in four steps, with a quota for stragglers, and 2 s apart after an evacuation | To bound the loading, and the cost of a recurrence |
| No evacuation, and no balancing, while any node loads | Loading slowed commits, which looked like a slow node |
| Up to eight recipients, chosen by their connections | To load faster |
