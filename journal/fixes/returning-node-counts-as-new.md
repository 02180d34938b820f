# Balancing mistook returning nodes for new ones, and new ones for known

- **Found by:** independent testing (model-run).
- **Symptom:** if a lost zone had the leader, its cold node got 7,000 slots at its return instead of 5,462. A node that started again after `drain --permanent` got none for a minute, while the cluster counted as stable.
- **Cause:** "new" meant absent from a set in the leader's memory. An election emptied it, and a permanent drain did not update it.
- **Fix:** a node is new if it is active and has no share. Nodes that have missed a balancing, or have got an expired share, are listed in the topology. Load moves no slots to a node that is still loading, whose slots seem light.
- **Wrong guess:** that a flag in the leader's memory would do for expired shares, and that missed balancings need no record. `becomes_stable_after_random_faults` then moved slots a minute after the status had said stable.
- **Tests:** `zone_that_had_the_leader_gets_exactly_its_own_slots_back`, `node_that_returns_after_a_permanent_drain_gets_a_share_like_a_new_one`.
- **Cost:** one key in the topology, which the previous release ignores.
