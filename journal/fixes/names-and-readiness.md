# Four faults of names and readiness

| Symptom | Fix | Test |
|---|---|---|
| After SERVFAIL, a large key was unavailable for as long as the error lasted | A failed lookup uses the previous addresses, as a slow one did | `uses_the_last_addresses_while_lookups_fail` |
| A node whose name resolved to 127.0.1.1 owned slots that no client reached | It exits. Listening on the wildcard instead would expose interfaces that the operator did not name | `refuses_loopback_address_if_a_controller_is_beyond_loopback` |
| A new controller pod was ready while DNS had its old address, so the next eviction lost the quorum | Each running peer must have reached this process's random ID. An address is not enough: a peer's sample of the previous process stays current for 1.25 s | `controller_is_not_ready_while_a_peer_does_not_reach_it` |
| Without a leader, SIGTERM ended a compute node after 3 s, and nothing could take its slots | It serves until a leader answers, or until storage is gone too | `node_serves_until_the_controllers_return_or_storage_is_gone` |
