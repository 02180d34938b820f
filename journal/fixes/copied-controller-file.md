# Replaced storage nodes served old values after the controllers' recovery

- **Found by:** independent testing (model-run).
- **Symptom:** two controllers got the third's file, which lacked the replacement of two storage nodes. Compute nodes took new epochs before `tercet recover-replicas` ran, and those two nodes then served their old values.
- **Cause:** only storage nodes could detect the loss, by their epochs and deleted slots, and these two had no such evidence.
- **Fix:** the file names the member that was last admitted with it. A member that starts with another's file, while no quorum has its own, stores the log's last index. Members adopt that index at their admission.
  Each leader reads it from a quorum before it serves a node, and starts the recovery once for each index.
- **Test:** `replaced_nodes_serve_no_old_value_after_new_epochs`, `copy_counts_as_a_loss_unless_a_quorum_has_its_own_logs`.
- **Rejected:** a recovery for any copied file. A copy for one lost disk loses nothing, and a recovery cannot be cancelled. Checking only the leader's own file misses the survivor, which can be elected.
- **Limits:** a file that only earlier releases have opened names no member. If all controllers are rolled back to their own backups, only the storage nodes' checks apply. The recovery's keys need room in the metadata store.
- **Cost:** one request to each peer in an election, in parallel with the leader's first write, and one more sync at a start. The previous release ignores the new row and field.
