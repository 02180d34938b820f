# A replica that had filled up never recovered

Found by independent testing of storage (model-run). With every key deleted, the smaller zone kept 298 MiB and 16,384 lagging slots.

**Cause.** Its removals waited behind its gaps, and it requested no copy while it had no space.

**Fix.** It cycles through its lagging slots, asks for 16 MiB of snapshots at a time, and installs those that are smaller than its own copies. It holds records behind a gap as usual, since dropping them detached every busy slot.

**Not chosen.** Dropping a lagging slot first: its prefix may be one of two copies.

**Tests.** `node_that_filled_up_and_fell_behind_recovers_after_deletes`, `exhausted_disk_asks_for_smaller_snapshots_at_intervals`.

**Cost.** Up to 16 MiB per second of needless reads on a peer, for as long as the node is exhausted.
