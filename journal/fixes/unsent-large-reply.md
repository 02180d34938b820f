# A pipelined reply over 2 MiB was never sent

- **Found by:** independent testing of clients, commands and residency (model-run).
- **Symptom:** `INCR; GET large` hung, and redis-py repeated the write.
- **Cause:** the deferred reply entered the queue after the turn's only poll, so its commit had no waker.
- **Fix:** `release_replies` promotes and polls it, and the session is runnable while it is next.
- **Test:** `large_reply_that_depends_on_a_commit_is_sent_after_earlier_replies`.
- **Cost:** Not measured.
