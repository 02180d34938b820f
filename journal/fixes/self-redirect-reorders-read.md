# A read that was redirected to its own node saw a later write

- **Found by** independent testing of clients (model-run).
- **Symptom.** After another node's crash, ioredis's GET returned the result of a DEL that it had sent 10 ms later.
- **Cause.** The write was in flight when the read got its MOVED, and executed before the retry.
- **Fix.** ioredis 6 repeats the read on a new connection. Writes for that slot on the old one wait for it, for up to 1 s, and the new
  connection's later requests wait for them. go-redis has one caller per connection, so nothing follows its read.
- **Regression.** With `scaleReads`, the retry used the replica port, and the writes waited for 1 s. A host that reads from that port is now exempt.
- **Rejected.** Refusing the write lets the next one overtake it. Answering the retry with a saved reply could give another client a stale value.
  Without the redirect, ioredis never leaves a silent node.
- **Version 5** repeats the read on the same connection, behind the write. There it has the same bytes as a second read that must see
  the write, so no value is right for both. If a write of its key precedes the next identical read, that read now gets UNKNOWNOUTCOME. With the library, 6 wrong
  replies became 6 errors, and clients that await their reads had none.
- **Not fixed.** If the application sends the same read again before the retry, that one is taken for it. Failing every such read behind a write would also
  fail each sequential client that reads, writes and reads. A retry that `scaleReads` sends to an existing connection is missed too, but such reads have no order anyway.
- **A retry after over 1 s** saw the write, and a longer wait would stall each write behind a read that is never repeated. For a minute, that read now gets UNKNOWNOUTCOME once on a new connection
  of its host. Test: `late_retry_of_a_read_sees_no_later_write`.
- **So version 5 now gets no such redirect**, and the code for its UNKNOWNOUTCOME is deleted.
- **Tests.** `map_reload::write_in_flight_waits_for_the_retry_of_a_read_on_a_new_connection`, `read_of_ioredis_5_is_not_redirected_to_the_same_node`.
