# The `handler_costs` example printed nothing for two minutes

- **Found by:** the project's own records.
- **Symptom:** after 27 steps were added, it seemed to hang, and the steps were removed.
- **Cause:** it prints only after three rounds. With the steps restored, one round took 35 s in a development build on a
  busy machine, and no step took over 2.2 s.
- **Fix:** the steps are back, and it reports each round.
- **Test:** none, since no command was at fault.
