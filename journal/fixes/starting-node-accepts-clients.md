# A starting compute node accepted clients that it could not answer

- **Found by:** independent testing (model-run).
- **Symptom:** a compute node that started in a partitioned zone completed TCP handshakes and never replied, so a client without a timeout hung although other nodes served. It had no `/health`.
- **Cause:** it listened before it waited for the controllers, and started its HTTP server afterwards.
- **Fix:** the HTTP server starts first. The node only checks its client address at first, and listens once a controller has answered, just before it registers. So a duplicate process still fails before it can displace the original.
- **Test:** `starting_node_without_controllers_accepts_no_client_that_it_does_not_answer`.
- **Cost:** none. If the controllers fail between that answer and the registration, clients wait as before.
