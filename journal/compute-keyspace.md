# Commands on all slots, while slots move

**Problem.** redis-py's `scan_iter` omitted keys without an error when a node returned during the scan. A cluster client has one cursor for each
node of a list that it read earlier. It can miss a slot that moves to a node that is not on the list, that is already scanned, or whose cursor has
passed the slot. The move can precede the first call to the former owner. Redis has this only in a resharding; here every failover moves slots.

| Option | Result |
|---|---|
| Fail if the placement version in the cursor is old | A scan of hours would never finish, and a move before the first call goes unnoticed |
| The new owner rewinds its cursor | It is not asked again, or at all |
| Refuse the first scan of each older connection, so that the client reloads its list | Errors long after a move, once for each pooled connection. A new connection can have an old list |
| Tell other nodes that a scan is running | A client with an old list has not started yet |
| List every slot that the node ever owned | Always complete, but duplicates and storage reads for ever |
| **List the slots owned since 10 minutes before the first call** | Complete for any move after that. Duplicates, which SCAN permits, for 10 minutes |

Any node can read any slot from storage, so the former owner needs no table. The cursor gave up 14 bits of its hash position for the minute
of the first call. A restarted process at first only assumed its preferred slots, and all slots that are away from their preferred node. An independent
check lost 9 to 17% of the keys when a node gave slots away and then restarted. Listing every slot after a restart would read the whole cluster once for
each node of a rolling restart. So a node that has owned other slots than its preferred ones stores its history with the controllers ([controller-scale.md](controller-scale.md#slot-histories)).

The 10 minutes were later [replaced with a bound on the scan's duration](slow-scan.md). The cost: for that time a tool that scans one node and then uses the keys there, such as `redis-cli --bigkeys`, can get `MOVED`.

**A wrong guess.** The first version read at the greater commit LSN of two replicas. The test found a key that had just been deleted: a replica
learns of a commit later than the client does. It now reads at the greater *durable* LSN of two, which covers every acknowledged write.

**KEYS, DBSIZE and FLUSHALL** cannot cover lost slots: they would count a key twice, or delete another node's keys. They fail if the node's slots
change while they run, which makes overlapping calls exact. A move between two calls stays possible. Failing for some time after each move would
break a program that asks one node after a drain.

## DBSIZE and INFO

Both visited all 16,384 slots. INFO now reads totals that each thread adds to, and samples 64 slots for `avg_ttl`. DBSIZE must be committed and covered
by a lease, so it cannot use those totals. It remembers each slot's count with its log and LSN, and locks only the slots that have changed or have a due key.
A bit for each unchanged slot would be faster, but would miss a slot that was just fenced.

CPU time of one call on a node with all slots and 300,000 keys, one run each on a busy machine: DBSIZE 870 µs before and 360 to 420 after; INFO 1,420 µs
before, 880 with the totals, and 425 once the CPU section stopped refreshing the allocator's statistics. The later figures are of a debug build. Both remain far
from Redis: DBSIZE still reads 16,384 logs, and nearly all of the rest of INFO is its memory section.
