# Conditions on the whole cluster prevented local moves

- **Found by:** independent testing (model-run), and a review of the planner.
- **Symptom:** for 10 minutes after a scale-in, a zone with 40 ms of delay kept its slots, and 30% of the writes took that long. The other cases below were reproduced with the mock cluster.

| Cause | Fix | Test |
|---|---|---|
| A zone's majority counted drained and replaced nodes, and also those that were down although the other zones confirmed the delay | It counts the nodes that run or have a share, and with that confirmation only those that run | `evacuates_slow_zone_although_nodes_have_recently_left` |
| Any handoff in the cluster prevented the evacuation of a slow node, and a preload takes minutes | Only another evacuation does, or a claim at the node or its successors | `evacuates_slow_node_during_a_handoff_between_others` |
| One displaced slot anywhere prevented balancing by load, so an evacuated node did so for good | It balances the nodes that own exactly their shares | `evacuated_node_does_not_prevent_balancing_among_others` |
| After an evacuation had failed on cold successors, the slots stayed in the slow zone for a minute | The first such wait ends when the successors are warm | `evacuation_that_found_cold_successors_is_repeated_once_they_are_warm` |
| A late storage report restarted the timer of a stalled owner | Only a replica that is recorded as down, or reports a cause, does | `replaces_stalled_owner_although_reports_of_its_replicas_are_intermittent` |

- **Kept:** an evacuation that finds cold successors is still reverted, because slow writes are better than refused reads. Interim successors are still released all at once, which costs only memory.
- **Cost:** none measured.
- **Open:** a zone whose links are throttled to 10 kB/s keeps its slots while its commits still progress (`throttled_zone_serves_no_slots`). Evacuating by commit latency was considered and not built:
  a node without slots commits nothing, so it would seem recovered at once. The round trips would have to be measured with large packets.
