# A revoked password worked as a partition ended

- **Found by:** independent testing (model-run).
- **Symptom:** a client logged in at a partitioned node with a password that had been replaced. When the partition ended, it created an administrator, and read and wrote keys through tunnels and read replicas.
- **Cause:** the node only asked such connections to close, and only while a flag for the whole node was set. A running command checked the user's permissions again, but not the login, and a tunnel carries only the user's name.
- **Fix:** each login keeps its arrival time and its password's digest until the node has confirmed its users for that time. `verify_login` checks it against every new version of the users: in the session, before a change of metadata, and for idle connections. Nothing is forwarded before the login is confirmed. That replaces the flag, which an old answer could also reset, and covers a `default` user that had no password.
- **Found in the fix:** a tester showed that a second AUTH kept the subscriptions of a revoked login, that `STANDBY ROLE` skipped the check, and that a valid login stayed unconfirmed, so a later change of its password closed it. All three are fixed.
- **Test:** `second_login_keeps_no_subscription_of_a_revoked_one`, `valid_login_of_an_outage_survives_a_later_change_of_its_password`, `revoked_login_changes_no_user_when_the_controllers_return`, `revoked_login_is_not_forwarded`.
- **Cost:** one uncontended lock for each forwarded pipeline. A connection that has logged in at a node without any confirmation gets a redirect in place of forwarding.
