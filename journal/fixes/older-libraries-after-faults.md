# Faults of older redis-py, Predis and Celery

All were found by independent testing of clients (model-run), and only the first is [fixed](empty-reply-is-repeated.md). The other tests are expected to fail.

| Fault | Cause | Test |
|---|---|---|
| After a crash, an asyncio pipeline of redis-py 5 or 6 overwrites its own later write on a healthy node | The library repeats each command whose reply was 0 or null. The node gets the bytes of a new write, as Valkey does | `asyncio_pipeline_of_redis_py_6_repeats_no_write_on_a_healthy_node` |
| After a crash, every transaction of redis-py 6 fails | An AttributeError in the library, also on Valkey | `transactions_of_redis_py_6_recover_from_a_crash` |
| After a storage outage, Predis fails for good | It drops each node that closes its connection. Other clients need that close to leave a node without leases, and Predis sends no name | `storage_outage_only_delays_requests`, without the library |
| A Celery worker exits in a storage outage | It takes any error reply for unrecoverable, and writes must be refused then | The same |
