# A reset discarded a connection's last replies

- **Found by** a rerun of the load of a storage outage, in which ioredis applied 4 to 24 acknowledged writes twice in about a third of the runs.
- **Cause.** A node without leases sends its replies and closes. Unread input made that a reset, ioredis's next write failed with EPIPE before it had
  read them, and it repeated their commands.
- **Fix.** After its last reply, a node discards input until the client closes, for up to 0.5 s.
- **Cost.** Such a connection counts towards `--max-clients`, and delays a node's exit, for that long.
- **Test.** `half_close::connection_that_the_node_closes_is_not_reset_before_its_replies_are_read`.
