# With TLS, a crash made ioredis 6 repeat writes on healthy nodes

- **Found by** independent testing of clients (model-run).
- **Cause.** On the MOVED that names the node itself, ioredis 6 ends the connection. With TLS it then never reads the replies behind
  that error, and sends their executed commands again.
- **Fix.** It gets no such redirect over TLS. Refusing the later commands instead would reorder them.
- **Cost.** Without `slotsRefreshInterval`, it then does not leave a silent node, as on Valkey.
- **Test.** `security::ioredis_6_is_not_redirected_to_the_same_node_over_tls`.
