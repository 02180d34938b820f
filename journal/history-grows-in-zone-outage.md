# Takeovers slow down while a replica is down (open)

Found by independent testing of the core (model-run). With one storage node down, each restart of the only compute node added about 2 MB to the other two. On a busy machine, takeovers took 10 s after 517 restarts.

**Cause.** Every claim transfers the epoch histories, which are [pruned](log-protocol.md#the-epoch-history) only once all three replicas have an epoch's start.

**Failed attempt.** Two replicas sufficed to prune a history of over 32 entries. With that length set to 0, three of about 80,000 simulator seeds left a slot unavailable for good. By their final states, the third replica had become a
witness whose history did not cover its gap. Its partner then lost data, and the remaining peer did not know those records to be committed, so they could not be copied.
A fix needs both holders to persist the commit first.

**Test.** `long_history_is_pruned_without_the_third_replica`, which is expected to fail.
