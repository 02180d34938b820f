# A tunnel stayed with the wrong node

- **Found by** independent testing of the core (model-run).
- **Symptom.** After two nodes exchanged their IP addresses with 5 s of stale DNS, 34 of 90 Jedis pipelines got MOVED in a healthy cluster.
- **Cause.** [The check of the dialled address](bus-link-to-wrong-node.md) exempted tunnels, which are pooled for good.
- **Fix.** It covers them. A new tunnel executes nothing before a confirmation, so its failure until then gives the client a redirect.
- **Test.** `forwarding::tunnel_that_reached_another_node_is_not_reused`.
