# A reader that made no progress did not say so

- **Found by:** independent testing (model-run).
- **How it showed:** a feed delivered nothing for over a minute with an empty log. The status had only its time, in a table.
- **Cause:** only a failed round was reported, and neither a long one nor an output that took no data.
- **Fix:** a named reader warns after each minute without an advance, and `tercet status` lists it below the problems. The cluster's condition is unchanged, since a stopped reader must not block a rolling restart.
- **Tests:** `stall_is_reported_until_the_next_advance`, `status_names_the_readers_that_do_not_advance`.
- **Cost:** a snapshot of over a minute is reported too, and the status lists a backup with a longer `--archive-interval`.
