# Subscribers of a node without storage got no messages

- **Found by** independent testing of the core (model-run).
- **Symptom.** A node that was cut off from two storage nodes answered its subscribers' PING, but they got none of 20 messages.
- **Cause.** It was recorded as down, and publishers skipped such nodes.
- **Fix.** They send to them too, but never choose one as a relay. Closing the connections would not help, since subscribers reconnect to the same node.
- **Cost.** Until a stopped node is removed, each publishing node tries to connect to it every 100 ms, and counts `pubsub_dropped_messages`.
- **Test.** `stale_map::node_without_storage_still_gets_messages`.
