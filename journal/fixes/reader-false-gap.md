# A log reader could report a gap, or completeness, without evidence

- **Found by:** independent testing (model-run), from the code; the gap with a third replica down was also seen.
- **How it showed:** a feed exited with "the feed has a gap" and the advice to start over while the replica with the record was down. A backup's gap would have been permanent.
- **Causes:** one replica's two refusals counted as two replicas. The third replica was asked once, even if the connection failed, and not at all while it was down. With an outdated topology, a removed replica and a lagging one formed a quorum.
- **Fix:** only the refusals of all three replicas are a gap. Otherwise the reader tries the backup and waits. If a replica has an epoch that the topology lacks, only the replicas with that epoch count.
- **Tests:** `only_the_answers_of_all_replicas_show_a_gap`, `replica_that_an_unknown_epoch_may_have_removed_is_no_part_of_a_quorum`.
- **Cost:** a backup or an export waits 30 s for the third replica before it takes a snapshot. A feed fails after 60 s, and can be restarted.
