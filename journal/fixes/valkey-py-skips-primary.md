# A threaded valkey-py client skipped a node after a move

- **Found by** independent testing of clients (model-run).
- **Symptom.** `scan_iter` omitted 107 of 300 keys, without an error.
- **Cause.** Two threads get the same MOVED. On the second, the library takes the new owner for a demoted primary, and leaves it out of commands for all primaries.
  redis-py 6 has the same code.
- **Wrong guess.** Each thread has its own connection, so no node seemed able to tell which MOVED is a client's second. But the host is close enough.
- **Fix.** A node sends one MOVED for each host and slot in 200 ms, and forwards the other commands. TRYAGAIN would use up the retries of a host with many processes.
  The scan was incomplete in 8 of 8 drains before, and in 0 of 8 after.
- **Cost.** The processes of one host learn of a slot's move in turn.
- **Not fixed.** A second MOVED for a transaction or a blocking command, for a thread that stalls for 200 ms, or on the pooled connection that has had the first. Forwarding there could overtake a redirected part of a pipeline.
- **Tests.** `only_one_thread_of_valkey_py_is_redirected`, and `scan_of_threaded_redis_py_6_is_complete_after_a_drain`, which stalls a thread and is expected to fail.
