# Tied clocks misdated changes of libraries, users and settings

- **Found by:** reading [the fix for records](restore-disputed-time.md).
- **How it showed:** with one zone down and another's clocks a day off, a restore of a time before a `FUNCTION LOAD` had the new library, or one of a later time the old, with status 0.
- **Cause:** the writer stored the earlier of the two times as if it were certain. And a backup command in the wrong zone moved the change to the time of its own clock, outside the refused span.
- **Fix:** such a writer stores no time, and the restore refuses that value for the span in which the change can lie. Changes in a disputed increment count from the start of the dispute.
- **Tests:** `restore_refuses_a_library_whose_time_was_disputed_while_no_backup_command_ran`, `archiver_in_a_{slow,fast}_zone_misdates_no_library_in_a_dispute`.
- **Cost:** a restore of a time in that span exits with 1 after it has written the keys.
