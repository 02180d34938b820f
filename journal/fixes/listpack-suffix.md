# A stream value of 16,378 bytes was corrupted, or crashed the target

- **Found by:** independent testing of migration (model-run).
- **Cause:** Servers changed the width of an element's suffix without a new RDB version.
- **Fix:** The decoder reads both, a live export probes its target, and a file needs a flag. No encoding suits both, so DUMP keeps the long form.
- **Test:** `stream_values_at_listpack_boundaries_survive_each_server`.
- **Cost:** not measured.
