# A drain during an upgrade made ioredis repeat writes

- **Found by** independent testing of clients (model-run), before any release.
- **Symptom.** Eight clients had 5 batches with repeated writes in 12 drains of a new node whose slots went to nodes of cluster version 4.
- **Cause.** The message that reports a client's half-close had no gate. An old owner takes it for the end of the tunnel, and drops
  the replies of executed commands.
- **Fix.** It is sent only to owners that support version 5. A tunnel to an older one is reset after 150 ms without a reply, so that
  a waiting write is still discarded.
- **Test.** The same load with both binaries had no repeated write in 12 drains. The test suite has no binary of version 4.
