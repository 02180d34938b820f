# A deposed controller leader does not start a replica recovery

- **Suspicion:** a storage node starts a recovery if its disk has later epochs than the topology. A deposed leader has such an old topology.
- **Why it cannot:** the node compares only after its registration has committed, which a deposed leader cannot do. The reply follows the topology that
  reflects it, and a leader ends a session whose topology is newer than its own.
- **Check (model-run):** the leader was paused for over 500 epochs. Then the other controllers were paused, all storage nodes restarted, and the old leader ran alone
  for 0.05, 0.5 and 5 s. No recovery started, and the checked keys kept their values.
