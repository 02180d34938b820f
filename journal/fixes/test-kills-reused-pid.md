# A test could kill another test's node

- **Found by:** a CI run on a machine with a load average above 100.
- **Symptom:** `state_and_history_of_every_type_equal_the_cluster` failed because one of its controllers had got SIGKILL, although that test kills nothing before its end.
- **Cause:** likely, but not proven for that run: `Cluster::restart` killed the node's PID if such a process existed. With `pid_max` 32,768, a busy machine reuses the PID of an ended node within seconds.
- **Fix:** the test kit identifies a node by its PID and its start time.
- **Test:** `later_process_with_the_same_pid_is_not_the_node`.
- **Cost:** none.
