# Takeovers slowed down while a replica was down

Found by independent testing of the core (model-run). With one storage node down, each restart of the only compute node added about 2 MB to the other two. On a busy machine, takeovers took 10 s after 517 restarts.

**Cause.** Every claim transfers the epoch histories, which were [pruned](../log-protocol.md#the-epoch-history) only once all three replicas had an epoch's start.

**Failed attempt.** Two replicas sufficed to prune a history of over 32 entries. With that length set to 0, three of about 80,000 simulator seeds left a slot unavailable for good. By their final states, the third replica had become a
witness whose history did not cover its gap. Its partner then lost data, and the remaining peer did not know those records to be committed, so they could not be copied.

**Fix.** Such a history is pruned only below the commit LSN that both replicas have promised, and only after both have acknowledged the new epoch's start, which also syncs that commit.
Either can then serve the older records as committed ones. The third replica may truncate to its own commit LSN when it returns, but it is not one of the two holders of what it drops.

**Test.** `long_history_is_pruned_without_the_third_replica`, whose promises now have commit LSNs. With the length set to 0, 150,000 simulator seeds passed. With real processes, the 70th takeover took 0.5 s, and no write was lost when the third replica then replaced another.

**Cost.** A replica that has missed over 32 takeovers copies its uncommitted records again. No message changes.
