# A script was lost if its node crashed directly after EVAL

- **Found by:** the project's own records, and reproduced by independent testing (model-run).
- **Symptom:** EVALSHA got NOSCRIPT on the next owner, for 10 of 10 scripts.
- **Cause:** the reply did not wait for the controllers' copy.
- **Fix:** EVAL or EXEC with a new script waits for it after unlocking the slot, until the node's queue of scripts is 200 ms old. After
  a timeout nothing waits for 10 s, so that slow controllers do not throttle generated scripts.
- **Tests:** `evaluated_script_survives_a_crash_directly_after_its_reply`, `slow_controllers_do_not_delay_every_new_script`.
- **Cost:** the first EVAL of a script takes a Raft commit, for at most 500 scripts in ten minutes. A pipeline of distinct scripts
  waits for the maintenance thread after each one.
- **Full store:** from cluster version 5, a loaded script that does not fit is sent once to the caches of the running nodes. Replacing
  a young script would only lose that one. Test: `script_loaded_into_a_full_store_is_known_to_the_next_owner`.
- **Still open:** a crash while the controllers are slow or down, and a node that starts after such a copy. These options were not built:
  - Refusing the script. EVAL must work without controllers, and redis-py recovers from NOSCRIPT by SCRIPT LOAD, so a recoverable
    error would become an outage.
  - Sending every script to the other nodes. Each generated EVAL would then cost a message for each node.
  - Logging it in the slot. The next call may be for another slot, and every reader of the log would need a new record kind.
