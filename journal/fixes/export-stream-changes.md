# A wide entry ended an export, and a released entry was dropped

- **Found by:** independent testing of migration (model-run).
- **Cause:** Lua's limit of arguments, and XCLAIM of a deleted entry.
- **Fix:** The key or the slot is copied whole.
- **Test:** `follows_a_wide_entry_and_the_release_of_a_trimmed_entry`.
- **Cost:** not measured.
