# A threaded valkey-py client skipped a node after a move

- **Found by** independent testing of clients (model-run).
- **Symptom.** `scan_iter` omitted 107 of 300 keys, without an error.
- **Cause.** Two threads get the same MOVED. On the second, the library takes the new owner for a demoted primary, and leaves it out of commands for all primaries.
  redis-py 6 has the same code.
- **Not fixed.** The skipped node gets no request, and the others get those of a correct scan. Each thread has its own connection, so a node cannot tell which
  MOVED is a client's second. Forwarding without any MOVED would keep the client on a drained node.
- **Test.** `scan_of_threaded_redis_py_6_is_complete_after_a_drain`, which may fail.
