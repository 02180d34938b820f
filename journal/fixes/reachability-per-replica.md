# Slots moved for ever between nodes that could not commit

- **Found by:** independent testing of the controllers and of client histories (model-run).
- **How it showed:** with two storage nodes per zone and two failed links, slots returned and were taken over many times a second, or claims alternated between two nodes while a third could serve.
- **Cause:** reachability was kept per zone, and only the last claimant was excluded.
- **Fix:** `Liveness::can_commit` uses the reports of the slots' own replicas. Failed claimants are remembered with a growing delay, and a repeated claim prefers a node that reaches all replicas.
- **Test:** `failed_links` in `tercet-cluster`, which enumerates every one or two failed compute-to-storage links.
- **Cost:** a return after a timed-out claim waits 9 s to 2 minutes.
