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

**`XADD IDMP`.** The producers' message IDs are state of the stream, changed by four new stream deltas. So folding, digests, successors, backups and standbys needed no code of their own.

| Question | Decision |
|---|---|
| Expiry | Redis sweeps all such streams from a timer. Here a lookup ignores an expired message, and each `XADD` logs the removal of up to 32. An idle stream keeps at most its limit for each producer. Removal as an implicit part of `Append` would save an effect, but an explicit ID in the future would then expire live messages |
| `DUMP` | Only Redis 8.6 reads producers, so only a stream that has used them gets that type. An exported file omits them, because one such stream would make the whole file unreadable for Redis 7.2 |
| `IDMPAUTO` | The hash is stored in RDB files, so it must equal Redis's. A test restores a payload of Redis 8.8 and repeats its request |
| Import | Redis replicates a duplicate too, with the ID `*`. The importer had removed the option and sent the rest, **which added the entry a second time** and usually failed the next write. It now drops that command |

A live import from Redis 8.8 and a live export to it, with messages in the snapshot and in the stream of writes, were run by hand: both sides then returned the original IDs.

## Fixes since Redis 8.8 and Valkey 9.1

The source was each project's development branch up to 2 January 2027: 435 and 957 commits, of which about 370 touch the code of commands, and the release notes. For those whose subject suggests a
change that a client can see, the example was sent to Tercet. The recorded transcripts were also replayed against a build of Redis's branch, which changed 4 replies.

| Tercet had the bug | Upstream |
|---|---|
| `HGETEX` needed only permission to read, although it can delete fields | Valkey 4576 |
| `CLIENT TRACKING BCAST` named keys that the user may not read | Redis 15371 |
| A subscription outlived its user's permission after `AUTH` as another user | Redis 15468 |
| `CLIENT REPLY SKIP` in a transaction left the client waiting for a reply | Redis 16374 |
| `(` and the empty string were a score of 0, also in `ZREMRANGEBYSCORE` | Valkey 4054 |
| A negative or huge score had a geographic position | Redis 16370 |
| `entries-read` could exceed `entries-added`: a negative lag, and an RDB file that Redis 8.10 refuses | Redis 15489, 15308 |
| `XDELEX ACKED` and `XACKDEL ACKED` called an absent entry referenced | Redis 16243 |
| `XREADGROUP CLAIM` kept deleted entries pending for good | Redis 16319 |
| A stream ID's part below -2^63 wrapped around | Valkey 5492 |
| `RESTORE` accepted a TTL that overflows | Valkey 4880, Redis 15756 |
| `ZINTER` with 0 times infinity (fixed earlier) | Valkey 4997 |

Tercet already had the corrected behaviour of these:

- Redis 16271, 15408, 15478, 15673, 16384, 15626, 15291, 15433, 15407, 15821, 16142, 16203, 16190, 15884, 16032 and 15496, and RedisJSON's fixes of `JSON.ARRINSERT` and `JSON.ARRTRIM`.
- Valkey 5779, 5821, 5360, 5087, 4665, 3971, 4951, 4945, 4300, 4049, 4637, 4983, 5174, 5118, 5114, 5180, 5185, 5369, 3407, 3678 and 3583.

Not taken: `tostring` of a table prints a counter here and no address, so Redis 16031 does not apply. An inline command with a NUL byte is executed, where Valkey had stalled and now refuses it (4759).
Fixes of replication, AOF files, modules and the Lua debugger have no counterpart, since Tercet logs results. New commands, such as `SDIFFCARD` and `XREAD MAXCOUNT`, are not fixes and were left out.

The differential test's servers still have these bugs, so it leaves out an empty score bound, a positive `ENTRIESREAD` and an overflowing `RESTORE`. `upstream_fixes.rs` tests them instead.
