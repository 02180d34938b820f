# One decision for a promotion and its cancellation

**Problem.** `tercet promote` exited with 0 while up to 100,000 acknowledged keys were missing, after a failover had once been called off. Its evidence named no promotion,
and `promote` on the source never asked whether the standby had been promoted. Each command reaches only one cluster, so the exporter has to relay.

| Option | Verdict |
|---|---|
| A nonce that the exporter's mark repeats | It fixes the stale mark. The source can still be promoted after that mark is written. The model has this as the rule `AwaitCancellation`, and finds two writable clusters in 14 steps without it |
| The exporter locks the source as soon as it is demoted | Not built. A failover is called off because the link is lost, and that would then need the link |
| A lock with a lease | Not built. A paused `promote` can store its role after any timeout |
| Both commands connect to both clusters | Not built. It needs the other region's controller ports and credentials, and changes the documented commands |
| **The source is handed over to one promotion, on its request** | Built. The standby's role decides between the promotion and its cancellation, and the source is released only afterwards |

`tercet-cluster/src/promotion.rs` has the decisions, and the model runs them: 1,942,532 states with two promotions and two exporters, and a counterexample without each of nine rules.

**Wrong guess:** a promotion may fence any marker. The model found in 30 steps that a superseded promotion, by replacing the current one's fence with its own ended one, let an exporter begin a new copy just before the role changed.
The tests on real processes had passed. A promotion now respects an active fence, as an exporter does.

**Rejected:** a repeated promotion could reuse its ID, and would then need no exporter. After `--abandon-standby` the old confirmation would count again, which is the original bug.

The handover is part of the role, so that one compare-and-swap orders it with a call-off. The previous release would take such a role for a writable one, so it needs cluster version 7.
An unplanned promotion needs no state that refuses writes, and works at version 6.

## Which of two promotions is the later one

An exporter demoted any writable source of a promoted standby, also one that had been promoted since. After a way back, each role names the other cluster as its former source, so the roles cannot decide.

| Option | Verdict |
|---|---|
| Compare the promotions' times | Not built. It trusts two regions' clocks |
| Demote only while the source lists the exporter's reader name | Not built. A paused exporter stores its name again |
| The standby stores the ID of the source's role | Not built. It changes the role's and the marker's format, and a demotion changes that ID too |
| **The source lists the standbys that an exporter has seen following since its last promotion** | Built. `promote` empties the list first, and a late addition fails its compare-and-swap. The model has it as the rule `ListCurrentStandbys` |

If no exporter reached both clusters between the two promotions, their order is unknown. The exporter then demotes neither, and fails.
