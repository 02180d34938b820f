# One client's refusal admitted another's transaction without its WATCH

- **Found by:** independent testing of [the fix for lost watches](watch-stays-on-former-owner.md) (model-run).
- **Symptom:** after a move, a second watcher of a key overwrote an acknowledged write. An unconditional transaction got up to 80 errors in a row.
- **Cause:** a watched key was counted like a write in doubt: each refusal used up one count and ended the rest after 3 s, and each renewal added one.
- **Fix:** a watched key stays for a minute, whatever is refused, and each connection is refused once for it.
- **Found in the fix:** ioredis's UNWATCH goes to any node, so short-lived clients closed with a watch, and renewed that minute for good. A closed connection's watch now lasts 3 s, and not at all after QUIT.
- **Test:** `watch_of_a_client_that_has_quit_fails_no_transaction`, `watch_of_a_closed_connection_ends_sooner_than_one_of_a_former_owner`, `each_connection_is_refused_once_for_a_key_that_was_watched_before_a_move`.
- **Cost:** for that minute, a client that opens a connection for each unconditional transaction on such a key cannot execute it.
