# Flow control: a window per replica set, and timeouts that follow progress

**Problem.** One limit of 64 MiB covered all uncommitted records of a compute node, and every record had 3 s to commit.

- A 70 MiB record of a slot without a quorum blocked every write of the node, with no timeout.
- Below 21 MB/s per owner, a full queue takes longer than 3 s. Overload then ended in `UNKNOWNOUTCOME`: with links of 4 MiB/s,
  every client of `overload_slows_clients_down_without_errors` got it.
- A storage node stopped all appends while its flush lagged, which looked like a dead disk to owners and the controller.

## What to limit

| Option | Why not, or why |
|---|---|
| The same limit per replica set | Fixes the first fault only. A stalled slot still blocks its set, and 64 MiB is still seconds of delay. |
| A smaller fixed limit | No size suits both a 5 MB/s disk shared by 60 owners and a bulk load over a 1 ms round trip. |
| Unprocessed bytes per link | Stalled slots cost nothing, since a replica processes their records by holding them. But a replica that is catching up also looks fast, so beside one slow replica the queue has no bound. That is the usual state under overload. |
| **Uncommitted bytes per replica set, within what it commits in 100 ms** | The delay under overload is about 100 ms at any rate. The window doubles with each round trip from 256 KiB. |

The rate is scaled down when commits take longer than 100 ms. Otherwise one slow batch, which commits the whole window
at once, would grow the window at any latency.

A slot with a large record, or whose records the replicas have but do not acknowledge, leaves the window. It is charged at most
8 MiB of a second budget, and its own writes wait beyond that. The size of a record is unknown at admission, so at first the ninth
concurrent record of 8 MiB or more filled that budget, and made all slots of the set wait.

A record above 512 KiB now takes a permit from half of that budget before it is logged, and waits for one with its slot locked. The
waiting record counts as its connection's memory. If it does not fit there, it is logged at once, and the old limit is the backstop. With twelve records of
8 MiB on links of 4 MiB/s, a small write took over 3 s before (`many_large_records_do_not_delay_the_other_slots_of_their_replica_set`). The
price is that reads of a waiting record's slot wait too, which happens only with over 32 MiB of large records in flight.

Taking the permit before the slot's lock would spare those reads, but only a plain SET knows its size then. It also deadlocks beside the later wait: requests that
hold every permit can be queued for the lock of a RENAME that needs one.

## When a record times out

Acknowledgements carry the bytes that the replica has processed. That tells a record in a moving queue from one that was
delivered and cannot commit, and only the second kind, or a silent link, counts towards the 3 s. The first design counted any
fragment in transit as progress. A full disk refuses a large record after each transfer, so that write would have waited forever;
a record that is sent again now earns no progress.

## The storage node's throttle

While the flush lags, appends get one more memtable, at a rate proportional to the square of what is left. A rate proportional to
the remainder itself falls to 3 KB/s after 10 s; the square still gives 0.5 MB/s. Traffic of 5 MB/s is not delayed for 8 s.

## Results in simulated time

`cargo test -p tercet-log flow_control`: at three times the capacity of replicas that take 1, 10 or 100 MB/s, goodput is at least 95%,
no record takes 0.5 s, and none times out.

## Results on one machine

`crates/tercet-log/benchmark.sh overload`, 10 KB values, on 32 idle cores with one disk. The closed-loop maximum over 8 s was 34,100 and 25,500 writes/s in two runs. At
three times that, no write failed, and the backlog drained at about 26,700 and 24,000 writes/s: 78% and 94%, against a target of 80%. Those rates are the offered
writes divided by the time until the p99.9 request was answered. The cause of the lower run was not profiled; its 8 s maximum may include less compaction.
A third run was cut off by the benchmark's time limit. The earlier design was not run beside it.

The benchmark now counts the replies while the load is offered, and starts both loads on an empty cluster. One run on 32 idle cores: a maximum of 23,561 writes/s, and at three times that a
goodput of 86%, without a failure.
