# One client's refusal admitted another's transaction without its WATCH

- **Found by:** independent testing of [the fix for lost watches](watch-stays-on-former-owner.md) (model-run).
- **Symptom:** after a move, a second watcher of a key overwrote an acknowledged write. An unconditional transaction got up to 80 errors in a row.
- **Cause:** a watched key was counted like a write in doubt: each refusal used up one count and ended the rest after 3 s, and each renewal added one.
- **Fix:** a watched key stays for a minute, whatever is refused, and each connection is refused once for it.
- **Test:** `each_connection_is_refused_once_for_a_key_that_was_watched_before_a_move`.
- **Cost:** for that minute, a client that opens a connection for each unconditional transaction on such a key cannot execute it.
