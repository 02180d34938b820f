# XREADGROUP stayed blocked on a deleted stream

- **Found by:** independent testing of clients (model-run), in random sessions that were compared with Redis 7.2.
- **Symptom:** after DEL, Redis replied NOGROUP, and Tercet did not reply.
- **Cause:** serving an absent key's waiters stopped at the first pop, which had blocked before the key became a stream.
- **Fix:** it continues if the key has a blocked stream read.
- **Test:** `deleting_a_stream_fails_a_group_reader_behind_a_blocked_pop`.
- **Notes:** 87 of the 89 divergent sessions are of two other kinds, which lose no element and were kept. If one of a waiter's keys
  gets another type, Tercet ignores that key, where Redis fails the waiter once another key is ready. And a STORE command
  that overwrites a key wakes its waiters, which Redis leaves blocked.
