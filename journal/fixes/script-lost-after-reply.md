# A script was lost if its node crashed directly after EVAL

- **Found by:** the project's own records, and reproduced by independent testing (model-run).
- **Symptom:** EVALSHA got NOSCRIPT on the next owner, for 10 of 10 scripts.
- **Cause:** the reply did not wait for the controllers' copy.
- **Failed attempt:** EVAL of a new script waited up to 200 ms for that copy. It fixed the symptom, but a pipeline of 400 distinct scripts
  took 2.1 s instead of 12 ms, and GLIDE's batches timed out. A burst of scripts also outlasted the wait. It was undone, since clients'
  script helpers recover from NOSCRIPT. Test: `first_eval_does_not_wait_for_the_controllers`.
- **Full store:** from cluster version 5, a loaded script that does not fit is sent once to the caches of the running nodes. Replacing
  a young script would only lose that one. Test: `script_loaded_into_a_full_store_is_known_to_the_next_owner`.
  A node that started later, or was down, lacked it, so a rolling restart lost it. A starting node now fetches these scripts from three peers,
  and a sender repeats them for a peer that it has missed. A fetch after each return did not suffice, as independent review showed: a paused node may never see that it
  was down. Test: `peer_that_was_silent_gets_every_script_that_exceeds_the_store`.
- **Notes:** independent testing found that an unreachable node then delayed the queue by 1 s for each script. It is now skipped until it answers.
  Test: `silent_peer_does_not_delay_each_script_that_exceeds_the_store`.
- **Lost sender:** only the sender knew which peers it had missed. Now every node offers these scripts to a peer that it has seen down, and to all peers when it
  starts. That costs nothing while the store has room. A node that missed a SCRIPT FLUSH can pass its scripts on again.
  Test: `silent_peer_gets_a_script_that_exceeds_the_store_after_its_sender_has_crashed`. The offer at the start has no test of its own.
- **Still open:** a crash before the controllers have the script, and a restart of all nodes that have such a copy. So is a sender that never returns, if
  the peer that it could not reach was never down. A reply that waits for no copy can
  always lose its script, and so can a bounded store. Valkey 9.1 loses every script in a restart, and its replicas have none. These options were not built:
  - Refusing the script. EVAL must work without controllers, and redis-py recovers from NOSCRIPT by SCRIPT LOAD, so a recoverable
    error would become an outage.
  - Sending every script to the other nodes. Each generated EVAL would then cost a message for each node.
  - Logging it in the slot. The next call may be for another slot, and every reader of the log would need a new record kind.
