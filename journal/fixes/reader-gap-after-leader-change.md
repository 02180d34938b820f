# A new leader moved a stopped reader's last replica while its node was down

- **Found by:** independent testing (model-run).
- **Symptom:** a storage node and the controller leader restarted for 15 s while the last move waited for a stopped feed. The feed got a permanent gap.
- **Cause:** the new leader had no report from that node, and assumed that it served no reader.
- **Fix:** a node that has not reported may serve any reader, until it counts as lost.
- **Test:** `new_leader_keeps_the_replica_of_a_reader_although_its_node_is_down`.
- **Cost:** that move waits for the node, or for `--storage-replacement-delay`.
