# Two storage clocks that disagreed lengthened new TTLs

- **Found by:** independent testing of clocks (model-run).
- **How it showed:** with one storage node down and another 2 h fast, a new compute node gave `EX 5` a TTL of 7,205.
- **Cause:** only the three replicas voted, and deadlines count from the later of two.
- **Fix:** each controller reports its zone and clock. With one wrong zone, both their median and the replicas' bound the true time, so the intersection does. A node asks at its start, each second while storage nodes disagree, and every 5 s while one is down. Without the last, independent testing found long TTLs in the second after a clock's step; that remains if the third replica is up but was never reached. It needs cluster version 5.
- **The time cannot be found** while a whole zone is down and all clocks of a second are wrong. A fast zone a and a slow zone c then differ only by a shift of all clocks, which no new process can observe. A storage node could report a step of its wall clock, but a step may be a correction, and a machine that boots with a wrong time has none. Choosing the earlier clock would expire keys early if that is the wrong one. So [`restore --time` refuses](restore-disputed-time.md) such times.
- **Second fix:** TTLs were longer by the difference in that case, so a lock of 5 s could last for hours. A write with a relative TTL is now undone and refused. Refusing only a TTL below the difference was rejected, since the others would still be up to twice as long.
- **Tests:** `fast_zone_lengthens_no_deadline_while_another_replica_is_down`, `fast_zone_lengthens_no_deadline_while_another_zone_is_down`.
- **Cost:** three short connections per compute node and second, while storage clocks disagree, and a fifth of that while a storage node is down. In a tie, writes with a relative TTL fail until a clock is corrected or the zone returns.
