# A forwarded client that stopped reading locked a slot

- **Found by:** independent testing of commands (model-run).
- **Symptom:** no client got a reply for the slot until that one disconnected.
- **Cause:** the tunnel did not advance its session during a send, while a suspended command held the lock.
- **Fix:** it advances the session during every send.
- **Test:** `forwarded_client_that_stops_reading_does_not_lock_the_slot`.
- **Cost:** Not measured.
