# Three more ways in which a stalled owner kept its slots

Found by independent testing of the core (model-run). With large packets dropped, no write succeeded for the 40 s observed. The gap is now 6.5 s in the first two cases.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| The owner's link to a restarted replica, and another replica is down | The replica's slots stayed unverified, and so counted as the cause of the stall | It reports how many of them a claim can count | `replaces_stalled_owner_only_if_a_claim_counts_the_restarted_replica` |
| All links of the owner | Its report, the only evidence, was dropped too | After a failed session it sends reports that fit one packet | `compute_node_whose_reports_are_too_large_sends_brief_ones` |
| Its zone, which has the leader, is throttled to 20 kB/s (gap 22 s; now 8.1 to 9.1 s in eight runs) | Each late report restarted the stall's timer | The timer runs on while no report is current | `replaces_stalled_owner_whose_reports_are_intermittent` |

**Gaps in the other nodes' reports** also restarted the timer, because no other node was then known to be able to commit. A missing compute report now
neither starts nor resets it (`replaces_stalled_owner_although_reports_of_all_other_nodes_are_intermittent`). A timer that ignores the other nodes altogether was rejected: after a
stall of all nodes, the last one to report its end would lose its slots at once. Missing storage reports still reset it, for the same reason.

**Rejected.** Ignoring all unverified slots: after a reboot only the running owner can verify them, so a takeover would end their service.

**Regression.** Independent testing of this change (model-run) found that the leader read a brief report as "no data", so a drain skipped its preload.
Such reports are now marked, and need cluster version 5 (`brief_report_does_not_make_slots_idle_or_cold`).

**Cost.** After a failed session, that node's statistics of slots and keys are not updated for 10 s.

**Limit.** Full reports are tried again every 10 s. A stall that starts then is reported up to 3.5 s later.
