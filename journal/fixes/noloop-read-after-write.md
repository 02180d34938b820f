# NOLOOP lost a key that was read after its write

- **Found by:** independent testing of clients (model-run).
- **Symptom:** no invalidation followed `MULTI; SET k; GET k; EXEC`.
- **Cause:** logging the write removed the entry of the later read, without a message.
- **Fix:** the writer keeps its entries if its execution has read after a write.
- **Test:** `noloop_tracks_a_key_that_is_read_after_its_write`.
- **Cost:** such a client can get a needless invalidation. Not measured.
