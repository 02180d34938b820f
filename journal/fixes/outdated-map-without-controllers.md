# A node without controllers redirected to a crashed node

- **Found by** independent testing of clients (model-run).
- **Symptom.** One compute node had lost its controller links, and another crashed. GLIDE's batches failed for the 20 s measured.
- **Cause.** The first node cannot learn of the takeover, and keeps serving its map.
- **Fix.** After 0.75 s without a controller, it asks one peer of each zone for a newer topology, four times a second. That serves only redirects and the slot map.
  It needs cluster version 5. Refusing the map would have kept all new clients out while the controllers are down.
- **Result.** GLIDE's longest gap was 0.4 s.
- **Test.** `stale_map::node_without_controllers_stops_redirecting_to_a_crashed_node`.
