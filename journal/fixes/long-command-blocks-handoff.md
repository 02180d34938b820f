# A long command turned a handoff into a takeover

- **Found by:** independent testing of clients (model-run).
- **Symptom:** the other slots of the handoff were held for over 1 s, and a long write got UNKNOWNOUTCOME.
- **Cause:** the release waited for every slot's lock, and a handler cannot be interrupted.
- **Fix:** a running command has logged nothing, so after 0.5 s the log is released without the lock. One atomic exchange decides whether
  the command or the handoff wins. A command that has lost stops the slot's service before it unlocks, and is undone and redirected.
- **Test:** `long_command_is_undone_and_redirected_for_a_handoff`.
- **Cost:** the command runs twice. Independent testing found that invalidations waited for its end, so the node now invalidates all caches at once.
- **Notes:** a slot that returns while the command still runs cannot be served there. The controller gives it to another node after 2 s (measured: 2.2 s).
