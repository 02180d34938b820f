# Cold slots can refuse requests for over 10 s (open)

Found in the project's own fault tests (`recovery-test-bed.md`, `scale-rehearsals.md`). After a takeover or a scale-out, commands get TRYAGAIN for as long as storage cannot supply the keys that they need, or until a large key without a successor has loaded.

**Cause.** Capacity: the demand for cold keys exceeds the rate of the disks or links. The defects that lengthened it are fixed (`script-undo-cancels-load.md`, `successor-after-flushall.md`, `successor-reload-loop.md`, `empty-slots-behind-large-key.md`). Those runs were not repeated. Removing the limit would need a warm copy of every slot on a second node.

**Measured later.** One more defect is fixed: a key [above the memory limit](../oversized-key.md) was refused for good. A rank in a cold sorted set of 10M members took 2.6 s by default, and 24.7 s with `--max-load-rate 20MB`. With 6M members and 8 busy connections it took 2.5, 2.0 and 7.1 s when 0, 10 and 40 ms were added to each bulk read of all replicas. Exempting such loads from the disk scheduler would delay other slots' commits, and was not tried. Neither were 33 GB or an IOPS limit.

**Tests.** `cold_slot_on_slow_storage_is_served_within_the_outage_limit` and `large_key_without_a_successor_is_served_within_the_outage_limit`, which are expected to fail.
