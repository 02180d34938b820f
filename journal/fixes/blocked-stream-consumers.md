# Idle stream consumers stopped their slot, and were disconnected

Found by independent testing (model-run), with groups of 100,000 to 150,000 entries. Two consumers blocked with `CLAIM` kept their slot from answering, and 150 delayed their event loop by 0.5 s at each `XADD`.
Of 20 consumers without `COUNT`, 13 were closed for exceeding `--max-client-memory`. A consumer with `CLAIM` lost its position whenever its timer fired.

**Cause.** The cost of a read counted the whole stream and all pending entries, which `CLAIM` did scan. A blocked command kept that much reserved for its reply.
A waiter above the limit on cost was repeated by its connection as a new command, which wrote its seen time, woke the other waiter, and registered at the end of the queue.

**Fix.** Pending entries are indexed by delivery time, and the cost counts only entries after the cursor. A command releases its reservations when it blocks. A repeated one counts as a retry, and keeps its position.

**Tests.** `idle_consumers_of_a_large_group_hold_no_memory_and_execute_nothing`, `consumer_keeps_its_position_when_it_looks_for_idle_entries`

**Cost.** A pending entry takes about 170 bytes instead of 120, and a delivery or acknowledgement updates a third tree.
