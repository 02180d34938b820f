# A client-side cache was not told that its tracking had ended

- **Found by:** a public bug report for Redis.
- **Symptom:** with `REDIRECT`, the tracking connection closed while the receiving one stayed open, so the application kept its cached keys for ever.
- **Fix:** the receiver gets an invalidation of all keys after a close or RESET, which a connection pool sends without the application's knowledge.
  It gets none after `CLIENT TRACKING OFF`, where clients of Redis expect no message.
- **Test:** `redirect_target_drops_its_cache_when_the_tracking_connection_ends`.
