# Redisson's local caches stayed stale after a crash

- **Found by:** independent testing (model-run).
- **Symptom:** after one crash, drain or storage outage, `RLocalCachedMap` returned an old value until the run ended, in 6 of 6 runs.
- **Cause:** Redisson sends invalidations on shard channels if a probe with `PUBSUB SHARDNUMSUB` succeeds, and its code for a moved slot ends unsubscribed. Every takeover looks like a moved slot.
- **Fix:** that probe gets an error, so Redisson uses ordinary channels.
- **Test:** `redisson_is_kept_from_using_shard_channels_for_its_caches`.
- **Cost:** its messages go to each node that has a subscriber. An explicit `RShardedTopic` is still lost.
