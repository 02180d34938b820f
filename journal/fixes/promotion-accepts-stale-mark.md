# A promotion accepted the mark of an earlier demotion

- **Found by:** independent testing (model-run).
- **Symptom:** after a failover was called off during a lost link, `tercet promote` exited with 0 and up to 100,000 acknowledged keys missing, or with both clusters writable.
- **Cause:** any final mark that arrived during the wait counted, and the exporter was still retrying an old one. Nothing kept the source from being promoted too.
- **Fix:** each promotion has an ID. The source is handed over to it, and the mark repeats it: see [the design](../standby-handover.md).
- **Test:** `promotion_is_safe_and_needs_each_guard` in `tercet-model`, and `random_failovers_lose_no_write_and_leave_one_writable_cluster` in `changes/promotion.rs`.
- **Cost:** a planned failover needs cluster version 7 in both clusters. Calling it off needs an exporter once the promotion has reached the source.
