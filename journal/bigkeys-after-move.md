# `redis-cli --bigkeys` fails after a move

- **Found by** independent testing of operations (model-run).
- **Cause.** SCAN lists the keys of slots that left the node in the last 10 minutes, so that a scan of each node in turn misses none.
  `redis-cli` then sends TYPE for them, and exits on MOVED.
- **Not fixed.** A node cannot tell its SCAN from that of a cluster client, and a missed key is worse than an error. Forwarding for
  connections that have scanned would keep pooled cluster clients from learning the map.
