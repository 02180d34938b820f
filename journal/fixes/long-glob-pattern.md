# A long glob pattern blocked an event loop

- **Found by:** independent testing of commands (model-run).
- **Symptom:** a SCAN with a 500 kB pattern stalled other connections for 17 s. MONITOR took 3 s for a 100 MB value.
- **Cause:** matching costs the product of both lengths, and nothing bounded the pattern.
- **Fix:** a pattern may have 1,024 bytes after its literal prefix. MONITOR omits arguments after the first MiB.
- **Test:** `refuses_a_long_pattern_unless_it_is_literal`.
- **Second fix:** that left 1,024 steps for each byte of the text. After 4,096 steps, matching now continues with Shift-And, which takes at
  most 17. Test: `pattern_does_not_backtrack_over_a_long_channel`.
- **Third fix:** a channel of 8 MiB still took 0.2 s of the event loop, and a name may have 512 MiB. A search in a name over 16 KiB now runs on another
  thread, for PUBLISH, KEYS, SCAN and PUBSUB CHANNELS. It holds no lock of the subscriptions. A batch of KEYS or SCAN is repeated
  with the results; collecting the long keys until the end would need memory for those that do not match.
  Tests: `event_loop_matches_no_pattern_against_a_long_channel`, `event_loop_matches_no_pattern_against_a_long_name_in_a_listing`.
- **Failed attempt, still open:** the same for messages that wait for a commit. Their queue has no limit, and writes continued during the matches. Independent review
  (model-run) grew a node to 1 GB in 15 s. A fix needs writes to wait for that queue.
  `event_loop_matches_no_pattern_against_a_long_channel_of_a_script` is an expected failure.
- **Cost:** a copy of the name, and a switch of threads.
- **Unchanged:** HSCAN and the like already ran on another thread for a large member. ACL patterns are the administrator's. One that ends in its only `*` does not
  read the rest of the name, and any other of up to 63 bytes takes one step for each byte, as the key's slot does.
- **Between nodes:** a peer's later messages wait for such a match, to keep their order. Behind a channel of 32 MiB, one took 0.85 s, and behind a payload of that size 0.61 s (one run).
