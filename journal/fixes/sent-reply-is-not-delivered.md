# A reply that was sent counted as delivered

- **Found by:** independent testing (model-run), with real Jedis, Lettuce, Redisson, go-redis and redis-py.
- **Symptom:** acknowledged writes were applied twice although no node had failed.
- **Cause:** a write left doubt once the kernel had its reply, and entered it only when its connection closed.

| Trigger | Why that rule missed it | Fix | Test |
|---|---|---|---|
| A node's packets to its clients are lost for 4 s: 23 of 27 writers repeated | The reply stayed in the socket | If the socket has unacknowledged bytes 1 s after a pipeline's last reply, its writes are in doubt. A refusal counts as a write, since it can be lost too | `write_is_in_doubt_if_its_reply_has_not_reached_the_machine_of_the_client` |
| Storage stops for 4 s: 7 to 9 of 9 Redisson writers repeated | Redisson repeats a write after 3 s, and leaves the first connection open | Its writes are in doubt after 2.5 s without output | `write_of_redisson_is_in_doubt_once_its_commit_takes_too_long` |
| A script holds the slot for 4 s | The same | Its write does not start after 2.5 s, and the connection closes | `write_that_redisson_repeats_after_its_timeout_executes_once` |
| `CLIENT KILL` of a busy Lettuce connection | Further input caused a reset, after which Netty discards the replies that it has not read | A killed connection discards input for 0.5 s, like any other | `killed_connection_is_not_reset_by_further_input` |

**Failed attempts.**

- Checking the socket when the client closes it fixed only Jedis, which sends a reset. A FIN waits behind the client's unacknowledged request, so it arrives after the retry.
- Putting a late write in doubt when it executes was not enough: the retry can get the slot first.
- Counting the 2.5 s from the arrival failed a write behind a `BLPOP` of its own pipeline, in a healthy cluster (`blocked_command_makes_no_write_of_its_pipeline_overdue`).

**Cost.** One system call for a connection that is idle for 1 s after a write. Redisson is recognized by its first `PING`, so another unnamed client that starts so also gets `UNKNOWNOUTCOME` for a write that has waited for 2.5 s, as in `CLIENT PAUSE` or on an overloaded slot.
