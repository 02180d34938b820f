# `changes --since` omitted a write that the standby lacked

- **Found by:** independent testing (model-run).
- **Symptom:** with the time that an unplanned promotion printed, the feed omitted a write whose commit had taken 550 ms.
- **Cause:** that time bounded the acknowledgements, and `--since` compares the executions.
- **Fix:** the printed time is earlier by the commit timeout and 1 s. A record had the time of its execution's start, so a script that ran for over that second was still omitted. An execution that has yielded its thread now reads the clock again for its record.
- **Test:** `unplanned_promotion_keeps_prefixes_and_fences_the_exporter` in `changes/standby.rs`, and `long_script_has_the_time_of_its_end`.
- **Cost:** the feed also prints up to 4 s of writes that the standby has. One more reading of the clocks for each long execution.
