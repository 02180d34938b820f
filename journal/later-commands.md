# Commands of Redis 8 and Valkey 9 that need more than a handler

`INCREX` and the options after `FIELDS` are checked against a recording of Redis 8.8. The other additions each needed a decision.

**ACL rules and rollbacks.** Users are stored as their rules, and a node that cannot parse one rule loads no user at all. `+@json` or `-hotkeys` during an upgrade
would therefore have broken the nodes of the previous release, and a rollback. So each command has a `min_cluster_version`, and `ACL SETUSER` refuses a user whose rules
need a later version than the cluster's. This was not in the plan: the first version gated only the execution of the JSON commands.

**`CLUSTERSCAN`.** Valkey routes the command by the hash tag in its cursor, and redirects. Here a command that is routed holds its slot's lock, while the scan must visit
many slots. A data command that lists one slot would need at least 16,384 calls. The command therefore has no key: `SCAN` could already read any slot from storage, so every node
accepts every cursor, and a move or a crash needs no special case. The cursor keeps Valkey's form, so a client that routes by it reaches the owner and reads memory.

**`XREADGROUP CLAIM`.** Redis keeps pending entries in a second index by delivery time. That would cost memory for every group, used or not, so a call scans the pending entries, and
its cost estimate counts them. A blocked reader must also wake when time passes. Its request to block now has a delay after which it executes again. An entry that is delivered during the wait
cannot be idle enough before the minimum idle time, so that bounds the delay, and no writer has to update a timer.

**`HOTKEYS`.** The existing key statistics sample one command in at least eight, and know neither time nor bytes, so the profile is separate. While none runs, a command tests one flag.

**Not done: `XADD IDMP`.** Its table of producers' IDs is stored state of a stream, with its own expiry. It needs new frozen deltas, the RDB type that only Redis 8.6 reads, and rules for
export and the change feed. An import still drops those IDs.
