# `--time` in an outage of the archiver restored outdated libraries, users and settings

- **Found by:** independent testing of the fixes to backup (model-run).
- **How it showed:** keys came back with the library of before the outage, with a warning and status 0.
- **Cause:** a change had the time at which it reached the archiver.
- **Fix:** from cluster version 5 on, each stored value ends with a count of its changes and the times of the last 16. A restore dates a change by these, within the span that the archiver observed. The count reveals values that the archiver never saw. For their times, the restore leaves the value unchanged and fails after it has written the keys.
- **Rejected:** keeping earlier values in the controllers, whose store is limited and is sent to every node.
- **Tests:** `change_in_a_pause_of_the_archiver_keeps_its_time`, `restore_fails_only_for_a_library_that_was_replaced_in_an_outage_of_the_archiver`.
- **Cost:** 144 bytes for each of the three values.
