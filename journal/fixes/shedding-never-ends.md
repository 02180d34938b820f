# Load shedding did not end

- **Found by** independent testing (model-run).
- **Symptom.** Half of all replies to clients without a timeout were `TRYAGAIN`, 25 s after the last client had given up.
- **Cause.** Each refusal renewed the episode, and such clients keep the queue above its threshold. Its false start by half-closed connections had [already been fixed](../load-shedding.md).
- **Fix.** An episode ends 10 s after clients have last given up. Connections that are still deferred then are resumed, since the queue may never be empty.
  Also, a write that was read ahead counts its wait for other commits from its connection's last reply at the earliest. That was found by reading, and has no test.
- **Cost.** In a lasting overload that shedding handles without timeouts, some clients time out every 10 s to restart it. This is not measured.
- **Test.** `refusals_do_not_renew_an_episode`.
