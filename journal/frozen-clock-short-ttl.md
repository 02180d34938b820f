# A write after a pause with stopped clocks got an early deadline

- **Found by:** independent testing of the core (model-run).
- **How it showed:** an owner that kept its slots through a 15 s pause acknowledged `SET EX 10`, and the key was gone at once.
- **Cause:** only a renewal reveals such a pause, and a write executes before one.
- **Fix:** the reply to a write with a relative TTL waits for a renewal, which overlaps its commit. If the storage nodes' time is then over 1 s ahead of the time that was used, the reply is `UNKNOWNOUTCOME`.
- **Open:** the write still takes effect with the early deadline, until the client repeats it. Executing only after the renewal would prevent that, but adds a serial round trip to every script and every write with a TTL, and holds up their pipelines; it was not tried. A deadline that a script derives from TIME is not checked, nor is the timestamp of a record.
- **Test:** `ttl_from_a_stopped_clock_is_not_acknowledged`.
- **Second fix:** independent testing found that commands on offload threads skipped the check, because its state was not transferred to them.
  Test: `offloaded_ttl_from_a_stopped_clock_is_not_acknowledged`.
- **Cost:** such writes cause lease renewals, as reads do.
