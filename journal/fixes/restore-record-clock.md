# A wrong clock misdated records, and so `restore --time`

- **Found by:** review of the clock fixes (model-run), then reproduced.
- **How it showed:** a restore included a write from after `--time`: with a compute clock 800 ms slow, or with one slow storage clock and a compute node that started during another zone's outage. A backup in a fast zone, with a storage node down, covered none of the true times.
- **Cause:** records carried the time of expiry, which tolerates 1 s and takes the earlier of two clocks. The backup let its own machine decide between two.
- **Fix:** a record's time is the writer's clock, limited to the bounds of its replicas' median. The controllers' median narrows those bounds, for the backup too.
- **Rejected:** letting the writer's clock decide a real tie. It shares its zone's error, and a fast timestamp ends a slot's replay, whereas a slow one misleads only within one increment.
- **Open:** see [clock-tie.md](clock-tie.md).
- **Tests:** the last three in `backup/clocks.rs`, which fail on 342a82c.
