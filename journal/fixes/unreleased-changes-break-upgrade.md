# Four changes broke a rolling upgrade from cluster version 6

- **Found by:** independent testing of mixed releases (model-run).
- **Symptom:** a follower of version 6 served a write that was never committed. The releases could not exchange lists of hot keys, so `check-restart` approved a cold successor.
  One `XADD IDMP` made its stream unreadable while storage ran version 6. An ACL rule that named `SCRIPT SHOW` kept old nodes from reading the users.
- **Cause:** the changes were written while version 6 was still unreleased. `ReadRecentLog` changed its meaning under the same encoding, `HotKeyList` gained a field although it is an element of a `Vec`, and the new stream effects and commands were gated on version 6.
- **Fix:** a request asks for uncommitted records, and for size classes, by a field at its end, which an old sender leaves false. Neither needs a gate. The effects and commands need version 7, also in a standby.
- **Test:** `standby_refuses_message_ids_until_its_upgrade_is_finalized`, `new_commands_need_the_new_cluster_version`, `recent_log_has_uncommitted_records_only_on_request`, the golden files, which again lack no line of version 6, and `message_ids_are_refused_until_the_upgrade_is_finalized`.
- **Cost:** none.
