# Cost tests could fail on one slow CPU sample

- **Found by:** a review of the tests (model-run).
- **Cause:** they compared one sample with a limit of a few milliseconds, which a page fault or a stolen CPU can exceed.
- **Fix:** the limits are unchanged. After a slow sample the whole test is repeated on new data, and a command fails if it is slow three times.
- **Tests:** `cheap_commands_are_fast_on_keys_of_a_million_elements`, `event_loop_stays_free_with_a_million_members`,
  `event_loop_compiles_no_long_script_and_loads_no_library`.
- **Cost:** an independent review (model-run) found them as strict for a command that is always slow, but weaker for an intermittent stall:
  one with probability p now fails them with p³.
- **Since replaced:** the repetition could hide such a stall, so these tests [assert counts](tests-that-could-not-fail.md).
