# A confirmed shard subscription missed the next message

- **Found by** reading the project's own records, and reproduced by independent testing (model-run).
- **Symptom.** 20 of 60 subscriptions on a node other than the owner missed a message that was published after their confirmation.
- **Cause.** The feed was requested in the background.
- **Fix.** The owner confirms each request, in a trailing field that older releases ignore, and SSUBSCRIBE waits up to 1 s for
  that.
- **Tests.** `shard_feeds::confirmed_subscription_on_another_node_gets_the_next_message`.
