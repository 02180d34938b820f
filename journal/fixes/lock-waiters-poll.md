# Thousands of waiters took a third of a busy slot's throughput

- **Found by** a measurement of [the lock's queue](../slot-lock-queue.md).
- **Cause.** Each waiter woke every 20 ms to check for a refusal, so 3,000 of them made 150,000 turns per second.
- **Fix.** The interval is a quarter of the time waited, between 20 and 200 ms. A ticket is still woken for its turn at once.
- **Cost.** After a long wait, a refusal or `BUSY` comes up to a quarter later, and at most 200 ms.
- **Test.** `waiter_for_a_lock_checks_seldom_once_it_has_waited_long`.

Scripts of 400 calls on one slot, with two event loops on two cores of a busy machine. Three runs each; the builds did not alternate.

| Connections | Build | Scripts per second | CPU time of the node for each, µs | Mean wait | Longest wait |
|---|---|---|---|---|---|
| 32 | Before | 2,385, 2,860, 2,556 | 452, 345, 387 | 11 to 13 ms | 43 ms |
| 3,000 | Before | 1,856, 1,280, 1,951 | 633, 845, 570 | 1.5 to 2.3 s | 2.8 s |
| 32 | After | 2,298, 2,182, 2,548 | 457, 433, 444 | 13 to 15 ms | 39 ms |
| 3,000 | After | 2,517, 2,679, 2,662 | 413, 393, 412 | 1.1 to 1.2 s | 1.5 s |

Expiry continued meanwhile, with 1,024 keys for each pass through the queue.
