# An owner with throttled links kept its slots

- **Found by:** independent testing of the core (model-run).
- **Symptom:** with a zone's links limited to 10 kB/s, its writes took over 1 s for as long as some commits still completed.
- **Cause:** lease renewals are small and pass in time, so the node was not slow, and any commit restarted the timeout of a stall.
- **Fix:** a commit of over 0.5 s starts the echo of 10 KB that a failed read does. Without its return within 1 s from two replicas, the slots count as stalled. The node goes on reporting that after it has lost
  them, so they return only once the echo does.
- **Rejected:** judging the commit latency itself. Large writes and slow disks raise it too, and would follow the slots.
- **Limit:** above about 20 kB/s the echo passes, although a busy node's writes still queue.
- **Test:** `replaces_owner_whose_links_are_throttled`.
- **Cost:** while commits are slow, one echo per second to each storage node of that owner.
