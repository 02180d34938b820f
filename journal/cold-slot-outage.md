# Cold slots can refuse requests for over 10 s (open)

Found in the project's own fault tests (`recovery-test-bed.md`, `scale-rehearsals.md`). After a takeover or a scale-out, commands get TRYAGAIN for as long as storage cannot supply the keys that they need, or until a large key without a successor has loaded.

**Cause.** Capacity: the demand for cold keys exceeds the rate of the disks or links. The defects that lengthened it are fixed (`script-undo-cancels-load.md`, `successor-after-flushall.md`, `successor-reload-loop.md`, `empty-slots-behind-large-key.md`). Those runs were not repeated. Removing the limit would need a warm copy of every slot on a second node.

**Tests.** `cold_slot_on_slow_storage_is_served_within_the_outage_limit` and `large_key_without_a_successor_is_served_within_the_outage_limit`, which are expected to fail.
