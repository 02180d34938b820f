# `changes --since` omitted a write that the standby lacked

- **Found by:** independent testing (model-run).
- **Symptom:** with the time that an unplanned promotion printed, the feed omitted a write whose commit had taken 550 ms.
- **Cause:** that time bounded the acknowledgements, and `--since` compares the executions.
- **Fix:** the printed time is earlier by the commit timeout and 1 s. A script that runs for longer than that second is dated by its start, and the manual says to subtract its run time.
- **Test:** `unplanned_promotion_keeps_prefixes_and_fences_the_exporter` in `changes/standby.rs`.
- **Cost:** the feed also prints up to 4 s of writes that the standby has.
