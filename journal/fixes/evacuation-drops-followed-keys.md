# A brief evacuation left two other nodes without a warm successor

- **Found by:** independent testing (model-run).
- **Symptom:** a node that was evacuated for 3.8 s went from 3.4 GB of followed keys to 3 MB, and needed minutes to load them again.
- **Cause:** a node that is degraded or down is nobody's successor, and removed those tables at once.
- **Fix:** it [keeps the tables](../warm-returns.md) of the slots that it succeeds while all nodes work.
- **Test:** `successor_keeps_its_followed_table_while_it_is_degraded_or_down`.
- **Cost:** such a node keeps reading those logs.
