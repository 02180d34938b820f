# A long glob pattern blocked an event loop

- **Found by:** independent testing of commands (model-run).
- **Symptom:** a SCAN with a 500 kB pattern stalled other connections for 17 s. MONITOR took 3 s for a 100 MB value.
- **Cause:** matching costs the product of both lengths, and nothing bounded the pattern.
- **Fix:** a pattern may have 1,024 bytes after its literal prefix. MONITOR omits arguments after the first MiB.
- **Test:** `refuses_a_long_pattern_unless_it_is_literal`.
- **Notes:** the cost is still up to 1,024 steps for each byte of the text. A faster matcher would only raise the length that blocks,
  since a channel may have 512 MiB and any number of patterns. Matching on another thread would need the subscriptions' lock to be
  released without reordering messages. Neither was built.
