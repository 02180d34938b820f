# A long glob pattern blocked an event loop

- **Found by:** independent testing of commands (model-run).
- **Symptom:** a SCAN with a 500 kB pattern stalled other connections for 17 s. MONITOR took 3 s for a 100 MB value.
- **Cause:** matching costs the product of both lengths, and nothing bounded the pattern.
- **Fix:** a pattern may have 1,024 bytes after its literal prefix. MONITOR omits arguments after the first MiB.
- **Test:** `refuses_a_long_pattern_unless_it_is_literal`.
- **Second fix:** that left 1,024 steps for each byte of the text. After 4,096 steps, matching now continues with Shift-And, which takes at
  most 17. Test: `pattern_does_not_backtrack_over_a_long_channel`.
- **Still open:** the match runs on the event loop, and a key or channel may have 512 MiB.
  `event_loop_matches_no_pattern_against_a_long_channel` is an expected failure.
