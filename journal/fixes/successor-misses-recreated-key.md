# A successor never loaded a hot key that was absent when it first looked

- **Found by:** the simulator's liveness check.
- **Symptom:** a listed key was deleted and written again, or the slot was flushed and refilled. The successor lacked the key for as long as the list stayed the same, and reported that it was warm.
- **Cause:** a table was compared with its list only when that changed, and a followed table skips the records of keys that it lacks.
- **Fix:** it is also compared after a listing which shows that the slot was written.
- **Test:** `successor_checks_an_unchanged_list_again_only_after_a_write`, and 3 of 2,000 seeds.
- **Cost:** for a written slot with an unchanged list, one comparison every 5 s, and one read for each listed key that is absent. Not measured.
