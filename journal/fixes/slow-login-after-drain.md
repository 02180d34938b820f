# Logins were slow just after a drain

- **Found by** independent review (model-run), as more errors of node-redis pipelines behind [blocking commands](node-redis-blocking-in-drain.md): 336 in 3 drains instead of 195.
- **Cause.** node-redis reloads its map on a new connection to the drained node. That node's last lease was still valid, so the connection and its login each
  waited 50 ms for a renewal that never came.
- **Fix.** A node without slots asks the controllers at once.
- **Result.** In two runs each, side by side on a loaded machine: 291 and 292 errors, 316 and 358 before the fix, and 193 and 209 before the regression.
- **Not fixed.** The rest are the pipelines that get ASK, which causes no reload. Sending MOVED instead, or sooner, lowered nothing while logins were slow, and was not tried again.
- **Test.** `pipeline_end::logins_on_a_drained_node_do_not_wait_for_a_renewal`.
