# A node that loses half of its CPU time keeps its slots

- **Found by:** the [runs on separate machines](../full-size.md) (model-run), in which a few starved machines made 2 to 7% of all requests late.
- **Symptom:** the node's requests stayed late for a minute or for good. A starved successor shed requests for as long as it had a failed node's slots.
- **Cause:** the rule for slow nodes needed saturation or four times the median delay, skipped nodes with other nodes' slots or partly resident ones, and acted through the balancer, after 25 s at best.
- **Fix:** nodes report their late time, and a late node hands slots to their successors after 4 s ([starved-nodes.md](../starved-nodes.md)). It needs cluster version 7.
- **Test:** `starved_node_gives_slots_to_its_successors_within_the_outage_limit` and the others in `offloading.rs`;
  `node_that_is_often_paused_hands_its_slots_off_until_a_rebalance` on real processes.
- **Open:** a cluster of three compute nodes moves nothing. `starved_node_gives_slots_away_within_the_outage_limit` is expected to fail.
- **Cost:** two successors carry up to 1.5 shares for at least 10 minutes. A node with requests has 100 more timer events per second.
