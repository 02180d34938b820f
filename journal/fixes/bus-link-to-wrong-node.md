# A Pub/Sub link stayed with the wrong node

- **Found by** independent testing of operations (model-run).
- **Symptom.** After two compute nodes exchanged their IP addresses with 4 s of stale DNS, subscribers lost one node's messages for good.
- **Cause.** No handshake said which node was meant, and a working connection is never resolved again. Feeds had the same fault.
- **Fix.** The preamble has the dialled address, and the bus port closes a connection that is meant for another.
- **Test.** `pubsub::bus_port_closes_a_connection_that_is_meant_for_another_node`.
