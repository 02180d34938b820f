# A large forwarded reply closed the connection

- **Found by** independent testing of clients (model-run).
- **Symptom.** GETDEL of 140 MiB through another node deleted the key and returned nothing.
- **Cause.** The forwarding node never asked for the overcommit permit.
- **Fix.** It waits for the permit, and its replies are not counted again in the mailbox.
- **Tests.** `pipeline_end::forwarded_reply_above_the_client_memory_limit_arrives`.
