# An abandoned forwarded write was retransmitted

- **Found by** independent testing of clients (model-run).
- **Symptom.** After a partition of 0.9 s between two compute nodes, it overwrote a newer acknowledged write, 6 of 6 times.
- **Cause.** The tunnel was closed in order, so the kernel kept sending.
- **Fix.** Tunnels have `SO_LINGER` 0. A request that is only delayed in the network can still arrive, as one from the client
  itself can.
- **Tests.** `dropped_tunnel_discards_its_unsent_data` in `tercet-net`.
