# An orderly reboot of a storage node could need an operator

- **Found by:** independent testing (model-run).
- **Symptom:** a storage node was rebooted, or got a new pod, while another one was down. Slots without a running owner waited for `tercet trust-disks`.
- **Cause:** the only evidence that its disk is current was in `/dev/shm`.
- **Fix:** at SIGTERM the node stops all replies, and stores its last mark in the controllers' metadata. A disk with that boot count and at least those positions has all that the node has acknowledged.
  The mark says nothing about a later boot, whose count the controllers record before it replies to anyone.
- **Limit:** after a loss of power nobody has such evidence, and a controller has nowhere to leave it. Both still wait.
- **Test:** `storage_node_that_reboots_in_order_beside_a_down_one_needs_no_operator`, `final_mark_proves_only_the_disk_with_which_its_process_stopped`.
- **Cost:** one commit of the controllers at each stop, or 1 s if they have no leader. The exit status after SIGTERM is now 0.
