# After a plain restart, claims needed all three replicas

Found by independent testing of the core (model-run), in three forms: a failed link between two zones, a tail on a replica that its peers cannot reach, and one zone's slow disk.
After a restart in another zone, slots stayed unserved for 13 s or for as long as the fault lasted.

**Cause.** A restarted replica voted only with both peers, unless one was recorded as down, even if its mark in `/dev/shm` proved the disk current.

**Fix.** With that proof it votes 250 ms after its start. It has all that it ever acknowledged, so the models need no new state: to them this restart is a loss of messages.
`--trust-disk` and `--accept-data-loss` are no proof, and still need a peer that is down. The second must hear all three replicas to find the best copy.

**Test.** `takeover_after_plain_restart_needs_no_third_promise`.
