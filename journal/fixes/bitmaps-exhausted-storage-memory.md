# Bitmaps exhausted the memory of all three storage nodes

Found by independent testing (model-run). After a compute node's crash, the scan of 4,000 unflushed bitmaps of 900 KB took each replica in turn above 2 GiB, again after each restart. So did a pipeline of `GETBIT` on 24 bitmaps of 200 MB.

**Cause.** `SETBIT` logs a few bytes, and a read adds the padding. A scan built all of a slot's unflushed keys in one buffer, and a fetch built a key before it found it too large.

**Fix.** Padded strings enter the merge unreduced, which builds one key at a time. It reports a key as large from the offsets of its effects, flushed or not. The peaks are now 105 and 443 MiB.
The target of a handoff held such a scan outside its memory budget, because the slot's listed size omits padding. Held segments now count as followed memory, so their values are dropped at the limit.

**Tests.** `scan_builds_one_padded_string_at_a_time`, `large_padded_string_is_reported_without_being_built`, `handoff_of_padded_strings_stays_within_the_limit`

**Cost.** A scan of a slot with unflushed `SETRANGE` effects reduces its other unflushed keys twice.
