# A transaction lost a WATCH that its keys did not show

- **Found by:** independent testing (model-run) of [the earlier fix](watch-stays-on-former-owner.md).
- **Symptom:** after a move, `WATCH version` and a transaction on `balance` executed unguarded. So did a transaction of redis-rs on the watched key itself.
- **Cause:** the next owner compared only keys. redis-rs connects twice to an unknown node, and its transaction can arrive on the second connection while the first is still open.
- **Fix:** each WATCH also reports a digest of its slot and the client's address. In the minute after a move, a new connection's first transaction is also refused if the owner has had such a WATCH in the last 3 s.
- **Regression:** that check first searched all connections. Independent testing (model-run) stalled a node for 13.7 s with 18,000 new ones. It is now one lookup.
- **A third gap,** from the same testing: a watch's digest left with the next record or round, so a crash or handoff within 100 ms lost it. WATCH now sends it at once,
  which costs these libraries one message to each replica. Test: `transaction_fails_if_the_owner_has_crashed_just_after_its_watch`.
- **Rejected:** the slot's list of watched keys, which drops a key as soon as it is written. The same check without a recent move, which would fail the usual test of WATCH with two clients.
  Delaying the release of a slot that has a watch, since ioredis leaves watches open for good.
- **Cost:** an unconditional transaction gets that one error too if its host has watched another key of its slot.
- **Not fixed:** a transaction that comes over a minute after the move, or whose watched key is in another slot. No lifetime covers every delay, and a longer one fails more unconditional transactions.
- **Tests:** `transaction_fails_if_its_client_has_reloaded_the_map_since_watch`, `transaction_fails_after_a_move_if_its_watch_is_on_another_new_connection`.
