# A copy of a disk voted while its original process still ran

Found by reading, then reproduced with real processes. An owner, a storage process and a third replica were paused. A copy of that process's
directory was started on the same machine, and formed a claim's quorum with the second replica. The paused three resumed without the controllers and acknowledged a SET, which was lost.

**Cause.** Two quorums need not intersect if one replica is two processes. A copy is unverified, so a claim must also fence the third replica, and
the log model shows two ways in which it became verified too early:

1. It found the running process's mark in `/dev/shm` (12 steps).
2. An owner attached it, lost the acknowledgement with its boot count, and reconnected to the original at the same address (19 steps).

An owner that knew of the copy also went on counting the original's lease grants, and served a stale read.

**Fix.** A process locks its mark file, and one that cannot has no mark. An append connection starts with the boot count, and grants carry it; an owner
closes the connections of a lower one. A replica without a mark assumes a lease from the time of the attachment that verifies it.

**Tests.** `write_acknowledged_by_a_superseded_process_survives` and `lease_from_a_superseded_process_allows_no_stale_read` read the old value before the fix. The second way has only the model
(`restarts_are_safe`, `log_needs_each_guard`). The simulator has one process for each disk.

**Limits.** `--trust-disk` on a copy overrides this. A machine that is cloned with its memory has the original's exact state, so no rule can tell the two apart:
to a claimant, the clone and a second replica look exactly like the two zones that must serve when the third is lost. Such a process now stops when a compute node presents a
later mark of its own boot (`later_mark_of_current_boot_withdraws_votes`). `write_acknowledged_beside_a_cloned_machine_survives` is expected to fail.
Boot counts on append connections need cluster version 5.

**Cost.** One byte in each grant. A copy that starts beside its original waits 1 s for the lock, and its next restart counts as a reboot. A claim
within 250 ms of a rebooted replica's attachment waits for the rest of that time.

## Attempts for a clone

- **Unverified after all connections are lost.** A started process has none, so the attempt ignored its mark. `write_acknowledged_beside_a_cloned_machine_survives` then lost no write (one run). But
  `takeover_after_plain_restart_needs_no_third_promise` committed nothing for 10 s: a plain restart looks the same, and [must vote](storage-restart-needs-third-promise.md). A clone of a running process would need the
  rule after each partition too, which was not built. It was removed, because it costs outages in ordinary crashes for a case that an operator causes.
- **The platform's generation ID** could tell the two apart, but was not built. The development machine has no `/dev/vmclock0`, its vmgenid device has no attribute with the ID, and it cannot be cloned from within.
  So no test could show that the node sees the change before its next reply.
