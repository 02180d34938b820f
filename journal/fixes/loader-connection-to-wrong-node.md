# An import or restore kept a connection to the wrong node

- **Found by:** reading, after the same mistake was found between nodes.
- **How it showed:** one connection reached another compute node, as it does with a stale name. The import failed with `retries failed for 60s: MOVED`.
- **Cause:** a connection returned to the pool before its replies were checked. The MOVED named the address that had been asked, so every retry took that connection again.
- **Fix:** any transient error closes the address's connections, as it already did for transactions and for an export's target.
- **Test:** `import_leaves_a_connection_that_reached_another_node`.
- **Cost:** a new connection for each retry.
