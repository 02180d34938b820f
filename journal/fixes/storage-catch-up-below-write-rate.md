# A catch-up below the write rate never ended

Recorded when `--catch-up-rate` was added. At 1 MB/s, under writes of 10 MB/s, a gap of 64 MiB was still open after 320 MiB more.

**Cause.** A replica holds 16 MiB of records behind its gaps and discards the rest, which it must then copy within the same limit.

**Fix.** Each discarded byte exempts two copied bytes from the limit. They still share the disk's spare rate with other planned work.

**Test.** `gap_shrinks_although_the_write_rate_exceeds_the_catch_up_rate`. It used to compare copied with written bytes over 4 s, which ignored the held
records. It now requires the catch-up to end while the writes go on.

**Cost.** A catch-up can exceed `--catch-up-rate` by twice the write rate of its slots.

**Learners.** An independent review (model-run) found that a learner, which has no stream, got no credit. Records that are written during a catch-up are now exempt too, and so is
all that follows a learner's initial copy: `empty_disk_is_rebuilt_although_the_write_rate_exceeds_the_catch_up_rate`.

**Scattered slots.** Most rebuilds under such writes still stopped with thousands of learners. The suspected log read was not the cause: a trace of the copies showed that those learners were ready. Slots
that came from the log and slots that needed snapshots became ready in turn, so the planner switched up to 1,296 ranges at once. Their owner needed over 2 s for that many, which counts as a failed
switch, and delays the next by 9, 36 and then 120 s. At most 128 ranges now switch at once: `switches_few_ranges_at_once_if_ready_slots_are_scattered`.
