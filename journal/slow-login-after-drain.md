# Logins were slow just after a drain

- **Found by** independent review (model-run), as more errors of node-redis pipelines behind [blocking commands](node-redis-blocking-in-drain.md): 336 in 3 drains instead of 195.
- **Cause.** node-redis reloads its map on a new connection to the drained node. That node's last lease was still valid, so the connection and its login each
  waited 50 ms for a renewal that never came.
- **Fix.** A node without slots asks the controllers at once.
- **Wrong guess.** The errors were blamed on ASK. Sending MOVED instead, or sooner, did not lower them.
- **Test.** `pipeline_end::logins_on_a_drained_node_do_not_wait_for_a_renewal`.
