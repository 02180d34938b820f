# A change of users failed while two running nodes could not reach each other

- **Found by:** independent review of an earlier fix (model-run).
- **Symptom:** ACL SETUSER and FUNCTION LOAD were stored, but got UNKNOWNOUTCOME after 5 s.
- **Cause:** a peer could confirm the change only over a direct connection.
- **Fix:** after 1 s the node also stores a request at the controllers. The peer deletes it once it has adopted the topology that holds it.
- **Rejected:** relaying through a third node, which fails with two nodes, or if the peer's bus port is closed to all.
- **Test:** `change_is_confirmed_by_a_running_node_that_its_peers_cannot_reach`.
- **Notes:** a node that serves slots, but reaches neither the caller nor a controller, does not have the change, so UNKNOWNOUTCOME is then right.
