# The loss of two nodes left their warm successor unused

- **Found by:** the benchmark case `cold-node`, in which the requests of all slots of both nodes failed.
- **Symptom:** two nodes that are each other's successors fail. The third node of their rows holds half of the slots of each, but up to all four groups were claimed cold.
- **Cause:** groups were assigned in the order of their nodes' IDs, so the third node could first get one that it did not hold. It then got no second group, to keep it below two shares.
- **Fix:** groups whose successor is available are assigned first. A successor gets its second group too, unless that exceeds 30,000 requests per second for an event loop. One share is then cold instead of 1.5 or 2.
- **Test:** `successor_of_two_failed_nodes_gets_the_groups_that_it_holds_as_far_as_its_rate_allows`.
- **Cost:** that node has twice its load until one of the others returns, and at 16 GiB little memory for followed keys.
