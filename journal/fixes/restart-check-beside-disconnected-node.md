# `check-restart` approved while a compute node reached no controller

- **Found by:** independent testing (model-run).
- **Symptom:** the status named the node, but the command had status 0. After SIGTERM, the node could not hand its slots off.
- **Cause:** the condition was only a sentence in the status.
- **Fix:** each compute node's status has `is_disconnected`, which both use.
- **Test:** `restart_is_not_safe_while_a_compute_node_reaches_no_controller`.
- **Cost:** one field in the status.
