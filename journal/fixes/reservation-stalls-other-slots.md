# A reservation that could not fit stalled other slots for 10 s

- **Found by** independent testing (model-run).
- **Symptom.** RENAME of 80 MB evicted all other keys and got `OOM` after 10 s. Large transactions in other slots waited as long.
- **Cause.** Followed tables counted against the reservation, but not in the test of whether it can ever fit. It was first in the queue of all reservations.
- **Fix.** That test counts them, so the command gets `OOM` at once.
- **Cost.** The command does not wait for followed tables that are about to shrink. They still do not make room for it.
- **Test.** `reservation_that_followed_tables_block_fails_at_once`.
