# A false variable conflicted with other flags

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** `TERCET_USERS_AND_SETTINGS=false tercet restore --hash-tag TAG` was refused.
- **Cause:** the parser counts a switch as given whenever its variable is set.
- **Fix:** a false variable of any switch is ignored.
- **Test:** `switch_conflicts_only_if_its_variable_is_true`.
