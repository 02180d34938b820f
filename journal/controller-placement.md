# Placement with few ranges

Failures no longer scatter slots: see [placement-groups.md](placement-groups.md). Preferred nodes and balancing are as described here.

## Problem

A failed node's slots are scattered, so that they load quickly. `CLUSTER SLOTS` must still have under four
ranges per node after 100 failures, and each range can add three storage connections to its owner.

## Options

1. **One contiguous range per node, recomputed on each change.** Fewest ranges, but one added node shifts every
   boundary and moves a quarter to a half of all data. Not built.
2. **Balance by slot count only.** With 60 nodes, a failure puts eight survivors 12.5% above the mean, and nothing
   says which fragments belong together. Not built.
3. **A preferred node per slot (chosen).** Takeover, drain and evacuation leave it unchanged, so a returning node
   gets exactly its range back. Balancing changes only preferred nodes, and moves displaced ranges first.

Figures are from `cargo test -p tercet-cluster --test controller -- --nocapture`, with 60 compute nodes.

## Each change

| Change | Before | After |
|---|---|---|
| A donor with little surplus gives that surplus plus 12.5% of the mean, not just 12.5%. Ranges per node after 57 single joins | 3.90 | 2.55 |
| The same, after a following `tercet rebalance` | 4.37 | 3.20 |
| The same, after 100 replacements at new addresses | 1.92 | 1.67 |
| Its cost: the largest deviation from 273 slots after the joins | 18 | 34 |
| The weight of an idle node 0.25, not 0.5. Busiest node at Zipf 0.7 over slots, from 107,010 ops/s | 88,226 | 77,715 |
| Consecutive assignments to one node share an epoch. Ranges in the topology after 250 takeovers on 7 nodes | 209 | 29 |

## What failed

- **Smoothing alone does not ignore bursts.** With a 60 s time constant, 90,000 ops/s on one node of an idle
  cluster moved slots within 5 s, because the tolerance is relative to a small mean. An imbalance must now last
  60 s, and the time constant is 15 s. The Zipf figure became 75,434.
- **Greedy transfers leave hot slots together.** Moving a slot of 0.3 from a node at 0.6 to one at 0.36 makes the
  maximum worse until the recipient has given other slots away. Letting a transfer exceed its quota by one slot
  did not help: 60,000 ops/s remained on one node, where 30,000 is possible. A separate first pass that leaves
  each overloaded node one hot slot reached 30,000.
- **Cancelling a handoff without a new epoch.** A node's topology channel can skip versions, so a target could
  miss a cancellation and the restart after it, and never report again. Found by reading; a cancellation now
  starts an epoch.
