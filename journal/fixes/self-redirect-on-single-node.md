# A cluster with one compute node answered MOVED

- **Found by** independent testing of clients (model-run).
- **Symptom.** After the node was replaced at another address, each ioredis client that is not cluster-aware got one MOVED error.
- **Cause.** The takeover caused the redirect that makes cluster clients leave a silent node.
- **Fix.** It is omitted if one node had all slots, because no client with that map is connected to another.
- **Test.** `map_reload::replacement_of_the_only_compute_node_redirects_no_read`.
