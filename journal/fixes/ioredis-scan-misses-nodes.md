# ioredis's scan missed keys after a rolling restart

- **Found by** independent testing (model-run).
- **Symptom.** A scan of `client.nodes("master")` returned 1,998 of 3,000 keys after two restarts, and none after the third, without an error.
- **Cause.** ioredis drops a node whose connection has closed, and reloads its map only after a redirect or a failed command.
- **No server can fix it.** Once its list is empty, the client sends nothing. Before that, SCAN goes to a node's own connection, on which the library follows no redirect, and nothing shows a node which others the client has dropped.
- **Remedy.** The documented `slotsRefreshInterval`, or `refreshSlotsCache` before a scan, with which the same run found all keys.
- **Test.** `scan_of_ioredis_is_complete_after_a_rolling_restart`, expected to fail.
