# `rebalance` reported balance after a leader change had dropped its request

- **Found by** following a lead of independent testing of the controllers (model-run).
- **Symptom.** It printed "The slots are balanced" while a storage node was 6.6% above the mean.
- **Cause.** Only the leader knows of the request, and its successor applies the automatic tolerance.
- **Fix.** The command repeats the request if its session has changed. With `--no-wait`, a leader change can still drop it.
- **Test.** `rebalance_continues_under_a_new_leader`.
- **Cost.** None.
