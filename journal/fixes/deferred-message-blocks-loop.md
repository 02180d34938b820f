# Matching a long channel of a script or event blocked an event loop

- **Found by** independent testing (model-run).
- **Symptom.** With a subscribed pattern, a keyspace event or a script's message with a name of 8 MiB occupied an event loop for hundreds of milliseconds.
- **Cause.** Only a client's own PUBLISH matched on another thread. The queue of messages that await a commit has no limit, so it relied on blocking the loop.
- **Fix.** These messages match on another thread too. Meanwhile their slot admits no command, which bounds its queue. Reads wait as well, because a miss can cause an event.
- **Cost.** A script matches twice: for its reply, and after its commit. Commands that have waited resume within 20 ms.
- **Tests.** `event_loop_matches_no_pattern_against_a_long_channel_of_a_script`, `events_with_long_names_do_not_queue_up_behind_a_slow_pattern`.
