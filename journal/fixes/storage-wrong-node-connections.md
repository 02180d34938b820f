# A connection to the wrong storage node had lasting effects

Found by independent testing of operation (model-run). For 3 s, one storage node's name resolved to another. Compute nodes then refused the right node for good, and their fetches stayed with the wrong one.

**Causes.** A node sent its boot count before it had read whom the `Hello` was for, so the owner took the right node for a superseded process. And it answered a read for another node with `Unavailable`, on a connection
that stayed open.

**Fix.** The greeting waits for an accepted `Hello`, and a read for another node closes its connection. Both compare node IDs, which the previous release also sends, and which also differ between two disks at one address.

**Tests.** `node_is_used_again_after_its_address_has_led_to_a_node_with_more_boots`, `read_connection_to_another_node_is_closed`.

**The scrubber.** A tester's reading (model-run) found the same mistake in requests for digests, so a node could confirm its slots against itself. From cluster version 5 they name their node.
Test: `scrubber_does_not_compare_digests_with_another_node_at_a_peers_address`.
