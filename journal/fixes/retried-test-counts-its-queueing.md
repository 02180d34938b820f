# A test's retry timeout included its wait for CPU capacity

- **Found by** CI: `message_order::write_with_an_unknown_outcome_is_neither_announced_nor_confirmed` timed out after 60 s, as the last test of its suite.
- **Cause**, inferred, because the test did not say why an attempt ended. It gave the owner 50 ms to execute four writes, and started a new cluster
  if one had not executed: 1 of 408 runs on a loaded machine. Each attempt waited for a cluster permit within the 60 s, and permits have no queue,
  so the time could be over after one attempt. An attempt also spent 10 s on a request to the paused owner.
- **Not excluded:** a reply that never came would have given the same message. None of the 408 runs showed that, and it now fails with its own error.
- **Fix.** `ClusterBuilder::retry_until` takes the permit before the timeout starts. `map_reload::write_in_flight_waits_for_the_retry_of_a_read_on_a_new_connection`
  had the same mistake. The test waits until `INFO commandstats` counts the writes, and then requires UNKNOWNOUTCOME, where it retried before.
- **Test.** Both passed 100 of 100 runs, ten at a time.
