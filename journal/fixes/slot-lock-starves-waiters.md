# Connections starved at a busy slot

- **Found by** independent testing (model-run).
- **Symptom.** With 3,000 connections that ran short scripts on one slot, 458 waited over 10 s, and throughput fell.
- **Cause.** Each unlock woke every waiter, and any of them could win.
- **Fix.** Waiters take [a ticket](../slot-lock-queue.md), and only the oldest eight try the lock.
- **Cost.** See that entry.
- **Tests.** `connections_get_a_busy_slot_in_turn`, `ticket_is_woken_once_when_it_becomes_eligible_in_any_order_of_removal`.
