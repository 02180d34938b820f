# A paused owner leaves client-side caches stale

- **Found by:** independent testing of clients (model-run).
- **How it showed:** a client that tracks a key on a paused node keeps its value after the new owner has acknowledged a write.
- **Fix, for a cache that a client's connections share:** each node that sees a takeover invalidates all keys on its tracking connections. The message can follow the new owner's first write by the time in which a topology spreads.
  Test: `other_node_invalidates_a_shared_cache_while_an_owner_is_paused`. No library was run with it.
- **Cost:** each takeover empties all client-side caches, so their reads reach the nodes once more.
- **No server can fix the rest.** A cache hit sends nothing, and its tracking connection ends at the paused process, whose kernel keeps it open. The client need not have a connection to any other node. The new owner could only refuse writes until the old one resumes, which breaks the 10 s limit of a takeover, since the protocol gives cached values no lifetime.
- **What bounds it:** the client pings the connection and drops its cache on a timeout. The node invalidates when it resumes.
- **Test of the rest:** `cache_is_invalidated_while_its_owner_is_paused`, expected to fail.
