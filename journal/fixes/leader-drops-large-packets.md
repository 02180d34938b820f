# A leader whose link dropped large packets kept nodes out

- **Found by:** independent testing (model-run).
- **How it showed:** with a topology above 1,500 bytes, a restarted compute node got no slots in 60 s. After one large log entry, nothing was committed.
- **Cause:** heartbeats, health samples and the start of a session are small, so the leader looked reachable. If only a node's own link was faulty,
  each new direct session ended the relayed one before the topology had arrived.
- **Fix:** controllers exchange 10 KB with each other, and a peer that fails counts as unreachable. A leader that transfers leadership for that reason
  requests no votes for 3 s, because its longer log would win again. A node keeps a working relay for 10 s.
- **Tests:** the three in `controller/large_packets.rs`. With packets dropped by nftables, the node had slots after 1.2 to 2.0 s.
- **Rejected:** a lower TCP segment size, which helps only above a guessed MTU. The first tests passed without the fix, because the topology is compressed.
- **Cost:** 80 KB/s in each direction between two controllers. The exchange starts with cluster version 5.
