# A retry after the window was applied twice

- **Found by** tests with real libraries, and independent testing (model-run).
- **Symptom.** Writes that redis-py, go-redis or ioredis had sent to a silent node were applied twice, and an executed conditional EXEC replied null. So were those of Predis, Redisson and redis-rb 4 after a crash.
- **Cause.** The owner knew only when a library usually retries, and not which writes had lacked a reply.
- **Fix and cost.** See [repeated-writes.md](../repeated-writes.md).
- **Tests.** `repeated_writes::*`, `write_to_a_silent_node_is_not_repeated_after_a_timeout`, and `writes_keep_their_order_through_pauses`, which no longer tolerates a repeat.
