# A successor forgot a large key after FLUSHALL

Found by independent testing of residency (model-run). If the key was large again at the next listing, the successor never held it, and a takeover gave TRYAGAIN for 12 s.

**Cause.** `Clear` made the key unknown to the followed table, while the scheduler still took it for loaded. Trimming did the same to a deleted key, and so did a load that was skipped for memory.

**Fix.** The table keeps such keys as known to be absent. A successor repeats a skipped load.

**Test.** `absent_key_stays_followed_across_clear_and_trim`
