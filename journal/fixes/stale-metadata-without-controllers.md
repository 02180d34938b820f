# A deposed node served revoked users without controllers, or after its clocks had stopped

- **Found by:** independent review of the first fix (model-run).
- **Symptom:** FCALL ran a replaced library, and a deleted user could AUTH and PUBLISH.
- **Cause:** only the node's own clock revealed a pause, and only the controllers could supply the change.
- **Fix:** a change waits for every node that has a slot, so a lease renewal that follows a request proves that the node has missed
  none. Commands without keys now wait for one. A node without a lease asks the controllers, or a peer that confirms its own lease.
  If nothing answers, commands that affect others are refused.
- **Rejected:** refusing AUTH and SUBSCRIBE too. Clients in a partitioned zone could not log in for their redirects, nor operators for INFO.
  Such a node cannot tell a revocation from an outage, so it accepts the login, and closes it when it learns of a revocation.
- **Statistics** were exempt at first. They now need the confirmation too, except for a `default` user without a password. INFO only omits them,
  because ioredis, fred and GLIDE cannot connect without it.
- **Tests:** `resumed_node_with_stopped_clocks_serves_no_revoked_user`, `resumed_node_without_controllers_runs_no_replaced_function`,
  `login_that_a_deposed_node_could_not_confirm_is_restricted_and_then_closed`, whose login is an expected failure.
- **Notes:** the first version confirmed the time of the connection's latest input, which each wait advanced. A client that kept sending
  got one PUBLISH for each round trip. Test: `streamed_messages_share_their_confirmations`.
  It also missed SCAN, SCRIPT FLUSH, and AUTH or CLIENT KILL in a transaction with keys. Test: `transaction_on_a_lost_slot_accepts_no_revoked_password`.
- **Cost:** a login, a batch of PUBLISH commands and a script without keys each take a round trip between zones, as a read does. `--read-mode lease`
  avoids it. A read behind such a command takes a second round trip. With two zones lost, PUBLISH fails.
