# Requests that a drained node discarded were reordered by ioredis

- **Found by** reading the code, in independent testing of clients (model-run).
- **Symptom.** With `slotsRefreshInterval` and a script of 180 ms in each batch, ioredis 5 and 6 reordered a batch in 12 of 12 drains.
- **Cause.** ioredis half-closes its connection to a node without slots. Requests that had waited for 150 ms, or for a handoff, then got
  TRYAGAIN or no reply. ioredis repeats each of those on a random node.
- **Fix.** On a draining or evacuated node, ioredis's discarded requests get MOVED. They still never execute. The same load had no
  reordered batch with that script in 12 drains. Other half-closes are unchanged, since `disconnect()` uses them too.
- **Not fixed.** ioredis 5 passes the MOVED of a partly executed pipeline to the application, as it did the TRYAGAIN.
- **Tests.** `half_close::ioredis_gets_moved_for_the_requests_that_a_drained_node_discards`, `ioredis_gets_moved_for_a_script_that_a_handoff_stops`.
