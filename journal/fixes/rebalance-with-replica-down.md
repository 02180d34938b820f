# `rebalance` reported balance while a new storage node had no slot

- **Found by** independent testing of the operator's tools (model-run).
- **Cause.** No replica moves while one is down, so the cluster counted as stable.
- **Fix.** The command waits, and prints the cluster's problems.
- **Test.** `controller::capacity::rebalance_waits_while_a_replica_is_down`.
