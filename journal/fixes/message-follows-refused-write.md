# A message announced a write that was refused

- **Found by** independent testing of clients (model-run).
- **Symptom.** `SET` got MOVED or TRYAGAIN, and its pipeline's PUBLISH was delivered before the client's retry.
- **Cause.** A refusal covered only the commands for its slot.
- **Fix.** Until the pipeline ends, a message gets the error of the latest refused write, so the client repeats it behind that write.
  A transaction or script that publishes is refused as a whole. A plain error was rejected, because it would lose other callers'
  messages on a multiplexed connection in every move. An owner cannot know of the refusal, so scripts are not forwarded meanwhile.
- **Regression.** Where callers share a connection, the error reached other callers. redis-rs repeated 116 writes in 4 drains, and ioredis
  reordered scripts on healthy slots. So the rule now covers only libraries that do not share, and a PUBLISH directly behind the write
  from an unnamed client. For ioredis even that failed other callers' pipelines. On a shared connection, a node cannot tell whose message it is.
- **Second fix.** On a shared connection, a PUBLISH that is read together with the refused write, and directly follows it, gets an error that no library retries.
  If it is another caller's, that caller has the error. One behind any other request is still published: failing those would fail every publisher of a busy connection in each move.
  Test: `refused_write_is_not_announced_on_a_shared_connection`.
- **Cost.** Such a message takes one retry, and a barrier of 50 to 150 ms on its connection.
  If the writes are redirected to several nodes, the message follows only the last.
- **Tests.** `message_order::redirected_write_is_not_announced`, `each_kind_of_message_gets_the_refusal_of_each_kind_of_write`,
  `forwarded_write_that_its_owner_refuses_is_not_announced`.
