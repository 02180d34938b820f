# `--time` followed a wrong clock while a zone was down

- **Found by:** independent testing of clocks (model-run).
- **How it showed:** with one zone down and all clocks of another wrong, records took the earlier time and the backup its machine's, so a restore could hold the writes of another moment.
- **Cause:** no process can tell which zone is right ([clock-tie.md](clock-tie.md)), and the backup did not record that.
- **Fix:** an increment during which the storage zones disagree by over 1 s, and the controllers do not decide, is marked. Its times are a gap, which ends with the next unmarked increment. Each zone now has one vote, whatever its number of storage nodes.
- **Second fix:** independent testing found an unmarked tie between two uploads 60 s apart. The command now reads the clocks every 2 s too. Test: `restore_refuses_a_disputed_time_between_two_uploads`.
- **Third fix:** a tie of under 2 s, or one while no backup command ran, still went unnoticed. An owner that cannot decide now gives its records the timestamp 0, which marks their increment. Changes of libraries and settings got [such a mark later](restore-disputed-metadata-time.md). Test: `restore_refuses_a_time_that_was_disputed_while_no_backup_command_ran`.
- **Test:** `restore_refuses_a_time_at_which_the_two_remaining_zones_disagreed`.
- **Cost:** such times cannot be restored, even if their writers knew the correct time. The latest state can.
