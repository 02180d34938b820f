# A new node joined another cluster after an outdated DNS answer

- **Found by:** independent testing (model-run).
- **Symptom:** one of a new compute node's three controller names led to another cluster with the same credentials. The node joined it, and served its data.
- **Cause:** a process without a cluster ID followed whichever controller answered first.
- **Fix:** it compares the controller's members with its own addresses before it sends any request. Aliases need two addresses that agree. Refusing every connection whose target is not the controller's own address would have broken aliases altogether.
- **Test:** `process_without_a_cluster_id_needs_two_addresses_that_lead_to_the_same_controllers`, and those of `member_check.rs`.
- **Cost:** with aliases, a start needs two reachable controllers. A single configured address remains unchecked, and so does a leader of the previous release.
