# Two more ways in which a stalled owner kept its slots

Found by independent testing of the core (model-run). With large packets dropped, no write succeeded for the 40 s observed. The gap is now 6.5 s in both cases.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| The owner's link to a restarted replica, and another replica is down | The replica's slots stayed unverified, and so counted as the cause of the stall | It reports how many of them a claim can count | `replaces_stalled_owner_only_if_a_claim_counts_the_restarted_replica` |
| All links of the owner | Its report, the only evidence, was dropped too | After a failed session it sends reports that fit one packet | `compute_node_whose_reports_are_too_large_sends_brief_ones` |

**Rejected.** Ignoring all unverified slots: after a reboot only the running owner can verify them, so a takeover would end their service.

**Cost.** After a failed session, the status lacks that node's request rate and hot keys for 10 s.

**Limit.** Full reports are tried again every 10 s. A stall that starts then is reported up to 3.5 s later.
