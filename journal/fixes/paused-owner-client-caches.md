# A paused owner leaves client-side caches stale

- **Found by:** independent testing of clients (model-run).
- **How it showed:** a client that tracks a key on a paused node keeps its value after the new owner has acknowledged a write.
- **No server can fix it.** A cache hit sends nothing, and its tracking connection ends at the paused process, whose kernel keeps it open. The client need not have a connection to any other node. The new owner could only refuse writes until the old one resumes, which breaks the 10 s limit of a takeover, since the protocol gives cached values no lifetime.
- **Tried and removed:** every node invalidated all keys after a takeover, for caches that a client's connections share. The three `applications` tests then received an invalidation
  where they expected a read's reply. No library was run with it, and each takeover emptied all caches.
- **What bounds it:** the client pings the connection and drops its cache on a timeout. The node invalidates when it resumes.
- **Test:** `cache_is_invalidated_while_its_owner_is_paused`, expected to fail.
