# A leader in a throttled zone delayed takeovers

- **Found by:** independent testing of the core (model-run).
- **Symptom:** with each link of the leader's zone limited to 20 kB/s, that zone's slots took no write for 23 s in one of eleven runs.
- **Cause:** small messages pass such a link at once, so the leader looked fast. Reports queued, and with them a healthy node's confirmation
  of its claim. The claim timed out, and that node was then avoided as a recipient.
- **Fix:** the estimate of a controller's commit delay includes the median of its last five echoes of 10 KB. Leadership leaves the zone
  after about 3 s at 20 kB/s, and 6 s at 10 kB/s.
- **Test:** `replaces_leader_whose_links_are_throttled`.
- **Failed attempt:** brief reports whenever a backlog forms left a gap of 22 s in two of nine runs. The guess that they count as zero load was wrong,
  since the leader keeps the last details.
- **Later:** a throttled owner [loses its slots too](throttled-owner.md).
- **Cost:** with 15% packet loss on all links, leadership moved 9 times in 170 s, against 3 before (one run each). With up to 5% it never moved.
