# A worker that exited while blocked got other clients' writes refused

- **Found by** independent testing (model-run).
- **Symptom.** Three workers exited while blocked in the pipeline `INCR visits`, `BLPOP`. Another client's next three `INCR visits` were refused, without any fault.
- **Cause.** A hangup left all of the pipeline's writes [in doubt](../repeated-writes.md), also those whose replies were sent long before.
- **Fix.** They are not in doubt for ioredis, Jedis and Lettuce, which repeat no answered write.
- **What remains.** redis-py discards all of a node's replies after a timeout (`NodeCommands.read`), and repeats the `INCR`. The node cannot tell that close from an exit, so it still refuses one equal write. So it does for the other libraries.
- **Also fixed.** The last digest was dropped for any blocked command, but a blocked `XREAD` has none. The write before it was therefore not in doubt, and could be applied twice.
- **Cost.** None.
- **Tests.** `answered_write_of_a_worker_that_exits_while_blocked_is_not_in_doubt`, `write_before_a_blocked_read_is_in_doubt_after_a_timeout`.
