# A key's name appeared in the metrics

- **Found by:** independent testing (model-run).
- **Symptom:** if a script's error started with a key's name, `/metrics`, which needs no login, had it as the label `code`.
- **Cause:** the metric copied the codes of `INFO errorstats`.
- **Fix:** it has only the server's own codes, and counts the others as `OTHER`.
- **Test:** `statistics_count_what_clients_did`.
- **Cost:** none.
