# Redisson repeated a write of unknown outcome behind a MOVED

- **Found by:** the seeded test of pipelines, with a model of the library.
- **Symptom:** a batch got MOVED for one slot, and the commit of a later write for another timed out. The library repeated both, and the write was applied twice.
- **Cause:** an error counted as a delivered reply, so the write was not in doubt.
- **Fix:** for this library, a failed commit puts the pipeline's writes in doubt.
- **Rejected, without a trial:** withholding each MOVED until the later writes have committed, or refusing those. Both slow down every move for a case that needs two faults.
- **Cost:** the application's own retry of such a write is refused once.
- **Not fixed:** 4 of 10,000 seeded runs still fail. In three, the repeat of a failed read or a refused write is out of order. In the fourth, the last error denies a write that took effect.
- **Test:** `redisson_repeats_no_write_of_unknown_outcome_behind_a_redirect`.
