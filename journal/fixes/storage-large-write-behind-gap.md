# A large write waited for a whole catch-up

Recorded when witnesses were added. With one replica down and one lagging, a write of more than 16 MiB waited until the gaps of all slots were copied: 20 s for 1.6 GB.

**Cause.** A witness does not hold such a record, and one request copies every slot's gap.

**Fix.** When the owner sends the record again, the slot leaves that request and gets a snapshot of its own.

**Test.** `record_too_large_to_hold_waits_only_for_a_snapshot_of_its_slot`.

**Not fixed.** If a witness's partner fails before the third replica has caught up, no replica has the whole log, and every slot waits for the copy.
