# A trim with ACKED got OOM behind a backlog

- **Found by:** independent testing of [reservations by result](../reservation-by-result.md) (model-run).
- **Symptom:** `XADD ... ACKED MAXLEN 1000` on a stream of 2 million unread entries asked for 488 MB, although it could delete nothing.
- **Cause:** the estimate ignored the groups' positions.
- **Fix:** it counts only the entries that every group has read.
- **Test:** `commands_allocate_about_what_is_reserved`.
- **Cost:** none.
