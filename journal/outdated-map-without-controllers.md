# A node without controllers redirects to a crashed node

- **Found by** independent testing of clients (model-run).
- **Symptom.** One compute node had lost its controller links, and another crashed. GLIDE's batches failed for the 20 s measured.
- **Cause.** The first node cannot learn of the takeover, and keeps serving its map.
- **Not fixed.** Refusing the map would keep all new clients out while the controllers are down. Getting it from a peer needs a new protocol, which was not tried.
- **Test.** `stale_map::node_without_controllers_stops_redirecting_to_a_crashed_node` is expected to fail.
