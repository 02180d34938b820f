# SMIGRATED reordered node-redis's pipelines

- **Found by** independent testing of clients (model-run).
- **Symptom.** In a drain, the tail of a 4 MB batch was applied before its head, and every command succeeded.
- **Cause.** On the push, node-redis moves its unwritten commands to the new owner, where they overtake the forwarded ones.
- **Fix.** Only the former owner reports a move, at the end of that connection's pipeline. A blocked connection gets it after its
  reply, which also ended the timeouts of BLPOP. One node introduces a new owner, and the others wait 1 s. **Failed attempt:**
  that alone still reordered in the third move, because the client's idle connection for subscriptions got the push at once. Such
  connections now follow the others of their host. A batch that starts while the push is in flight can still be reordered.
- **Regression.** Real clients then got "Could not find shard" 5 times in 19 drains. A trace showed two nodes introducing one owner, since
  they had skipped different topology versions. Handoffs in progress now count in that choice.
- **Tests.** `pipeline_end::node_redis_gets_no_report_in_the_middle_of_a_pipeline`.
