# A large reply got OOM behind clients that did not read

- **Found by:** a review of a loosened test (model-run).
- **Symptom:** behind 200 such clients, a GET of 2 MiB got OOM in one of nine runs.
- **Cause:** its timeout of 10 s also ran while the queue ahead of it was being cleared. A stall takes a second to recognize, and only as many
  connections as fit the budget can be tested at once.
- **Fix:** the wait continues for as long as stalled connections are closed. The queue is ordered, so later ones do not prolong it.
- **Tests:** `large_reply_waits_for_as_long_as_stalled_clients_are_being_closed`. The other tests of `client_memory` accept no OOM again.
- **Rejected:** a shorter stall timeout, which closes clients after a lost packet. Precedence for clients that have read before, since a paused application has too.
- **Cost:** the reply comes no sooner, so a client with a shorter timeout still fails.
