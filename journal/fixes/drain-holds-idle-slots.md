# A planned move held idle slots while many others committed

- **Found by:** independent testing of [an earlier fix](drain-with-large-writes.md) (model-run).
- **How it showed:** during 200 writes of 410 KiB over links of 8 MB/s, a drain delayed idle slots for 5 s instead of 1.4 s.
- **Cause:** the owner held the whole range at once, but released nothing while over 32 slots had uncommitted records.
- **Fix:** if over 32 slots have a large record, the owner serves the range until those records have committed, for at most 8 s, and only then holds it. An evacuated node does not wait.
- **Rejected:** releasing the idle slots. Each released range becomes a claim with its own lease, and checking a grant takes time in the square of their number.
- **Test:** `drain_does_not_delay_idle_slots_while_many_others_commit`.
- **Cost:** if such writes continue, a move takes up to 8 s longer.
- **Open:** the range is then held as before (`..._while_large_writes_continue`), and also for small records on slow disks. Independent testing (model-run) measured a hold of 10.5 s, presumably because the 8 s count only from when a slot is unlocked, and a large record can wait for room under that lock. Holding only new large writes would have to happen before a request is routed, or it could not be forwarded afterwards.
