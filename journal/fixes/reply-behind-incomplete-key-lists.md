# A large reply waited over a minute behind unread KEYS replies

- **Found by** repeated runs of the tests (model-run): `clients_that_do_not_read_the_replies_of_keys` took 5 to 64 s, and timed out once in six runs.
- **Symptom.** Behind 200 clients that sent `KEYS *` and read nothing, another client's GET of 2 MiB waited up to a minute.
- **Cause.** KEYS reserves its reply in steps. Incomplete replies held 31 of the 32 MiB below the threshold, and are not closed, because they wait
  for the node. So the GET needed the overcommit permit, whose queue advanced by three connections a second. Also, waiters checked for
  released memory only every 100 ms, by when the queue had refilled it.
- **Fix.** Once a stalled connection has been closed during its wait, a reply of known length may use the margin that the permit's holders already
  use. The release wakes the waiters. The memory bound is unchanged.
- **Test.** `large_reply_does_not_wait_for_the_incomplete_key_lists_of_stalled_clients`. On real processes the GET took over 8 s in 8 of 8 runs before, and 0.1 s after.
- **Rejected:** a lower threshold for KEYS and SCAN, which would serialize them when no client is stalled.
- **Remains:** a large KEYS or SCAN reply still waits for the whole queue: `large_key_list_does_not_wait_for_those_of_stalled_clients`.
  A node learns that a client does not read only once its reply is complete, so it cannot tell which waiter to prefer.
