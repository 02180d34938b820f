# A new feed printed a write from before its start

- **Found by:** a failure of `filters_keep_the_end_of_each_transaction` on a loaded machine.
- **Symptom:** a feed without `--snapshot` or `--since` began with a write that had been acknowledged about 100 ms earlier.
- **Cause:** by the code, since the failure did not repeat. Replicas learn of a commit later than the client. After 50 ms the feed took the slot for one without an owner, and started before its last record.
- **Fix:** the start waits for 1 s, as for a lagging replica. Later rounds keep the 50 ms, since they lose nothing by it.
- **Test:** only that one. A test that delays the notice by between 50 ms and 1 s would depend on the machine's speed.
- **Cost:** while a slot with such a record has no owner, a new feed starts 1 s later.
