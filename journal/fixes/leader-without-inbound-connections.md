# A leader that accepted no connections kept its leadership

- **Found by:** independent testing of the controllers (model-run).
- **How it showed:** no takeover happened while its port was blocked.
- **Cause:** its own connections kept its quorum.
- **Fix:** followers report whom they cannot reach, and a leader that neither reaches transfers leadership.
- **Test:** the tests of `raft/peers.rs`.
- **Cost:** Not measured.
