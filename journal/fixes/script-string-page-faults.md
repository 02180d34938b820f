# A script's long string took its page faults on the event loop

- **Found by:** one failure of `event_loop_stays_free_with_a_million_members` on a loaded machine.
- **Symptom:** DUMP in a script used the event loop for 47 ms, where the test allows 25. Its usual time was 12 to 19 ms, also in earlier builds.
- **Cause:** over half of the usual time was page faults while the reply was copied into a new Lua string. The 47 ms were not
  reproduced, so slower faults under load are only the likely cause of that run.
- **Fix:** another thread touches the pages of each new block above 1 MiB. The time is now 6 to 8 ms.
- **Test:** the same, unchanged.
- **Cost:** a thread is started for each such block, as it already was to free one.
