# `tercet dev` sometimes did not start

- **Found by:** scripted checks, three times and without logs. A start-up loop (model-run) found two causes; which of them those checks met is unknown.
- **How it showed:** `cannot listen on 127.0.0.1:PORT: Address already in use`.

| Trigger | Cause | Fix | Before, after |
|---|---|---|---|
| The previous cluster's process group was killed just before | Its nodes take longer to exit than its `tercet dev` | Wait up to 5 s for the ports, which now include the bus and replica ports | 277 of 334 immediate attempts failed, 0 of 27 |
| `--port` is in the ephemeral range | A connection between nodes got a later node's port as its source | Outgoing sockets set `SO_REUSEADDR` | 3 of 3 loops failed within a minute, 0 of 71 starts |

By reading, the readiness probe could also connect to itself in that range, and wait without end. Such a connection now counts as refused.

- **Tests:** `waits_for_nodes_of_previous_cluster_to_release_their_ports`, `node_can_listen_on_source_port_of_connection`, `refuses_connection_of_socket_to_itself`.
- **Wrong guess:** a race in the controllers' admission. 418 starts without these triggers all succeeded: new and reopened clusters, interrupted first starts, and random pauses.
- **Cost:** the error for a port that stays in use comes 5 s later.
