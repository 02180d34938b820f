# A witness refused ordinary writes

Found by independent testing (model-run). With 16 KiB values, writes waited for a whole catch-up.

**Cause.** Each lagging slot kept its last committed record in memory, until the total reached the limit.

**Fix.** Commits discard held records too, and witnesses have a share of memory that snapshots cannot take.

**Test.** `committed_records_of_idle_slots_do_not_block_a_witness`.

**Cost.** Not measured.
