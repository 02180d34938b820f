# The tools failed or hung after some failovers

- **Found by:** independent testing of migration (model-run).
- **Cause:** They asked only known addresses, and only after a disconnection.
- **Fix:** They follow the owner that any node names, and the importer checks each second.
- **Test:** `leaves_a_silent_primary_for_its_successor`.
- **Cost:** not measured.
