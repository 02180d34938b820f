# Two storage clocks that disagreed lengthened new TTLs

- **Found by:** independent testing of clocks (model-run).
- **How it showed:** with one storage node down and another 2 h fast, a new compute node gave `EX 5` a TTL of 7,205.
- **Cause:** only the three replicas voted, and deadlines count from the later of two.
- **Fix:** each controller reports its zone and clock. With one wrong zone, both their median and the replicas' bound the true time, so the intersection does. A node asks at its start, each second while storage nodes disagree, and every 5 s while one is down. Without the last, independent testing found long TTLs in the second after a clock's step; that remains if the third replica is up but was never reached. It needs cluster version 5.
- **No fix is possible** while a whole zone is down and all clocks of a second are wrong. A fast zone a and a slow zone c then differ only by a shift of all clocks, which no new process can observe. A storage node could report a step of its wall clock, but a step may be a correction, and a machine that boots with a wrong time has none. Choosing the earlier clock would expire keys early if that is the wrong one. So TTLs stay longer, and [`restore --time` refuses](restore-disputed-time.md) such times.
- **Tests:** `fast_zone_lengthens_no_deadline_while_another_replica_is_down`; `..._another_zone_is_down` is expected to fail.
- **Cost:** three short connections per compute node and second, while storage clocks disagree, and a fifth of that while a storage node is down.
