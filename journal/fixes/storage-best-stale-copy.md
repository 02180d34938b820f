# `--accept-data-loss` ignored the best copy

Found by independent testing (model-run). An older version was served, and the node with the newer one never voted again.

**Cause.** A stale replica promised an empty log, and then refused an owner that lacked its committed records.

**Fix.** It promises its real log, like a rolled-back replica in the model, and discards it on a conflict. Other replicas never discard committed records.

**Test.** `stale_replica_promises_its_log`, `only_stale_replica_discards_conflicting_committed_records`.

**Cost.** Not measured.
