# Serving a slot before it is loaded

**Problem.** The baseline loads a slot whole and then serves it, so its outage grows with the data. A
takeover must take about a second at 33 GB. `data-residency.md` covers the table; this entry covers the I/O.

## Choices

| Question | Options | Choice |
|---|---|---|
| Which LSN must a replica have reached for a fetch? | The LSN of the takeover or last eviction; the current commit LSN | The commit LSN. It needs no state. On a busy slot the third replica often answers `Behind`, which costs a second request. |
| How is a large slot split, when its size is unknown? | Ask storage for sizes; always split; split on discovery | A scan stops after 8 MiB. Hashes are uniform, so its progress gives the size of the rest, which is cut into 32 MiB ranges. Small slots share a request, 64 at a time. |
| How is a large key split, when its type is unknown? | Send the type with `LargeKey`; open one range first | One range first. Any range of a list is the whole list, so eight at once would send it eight times. |
| How is a table with unlogged changes replaced? | A new epoch; the same epoch | The same epoch, with an empty, unloaded table once the last record commits. It needs no controller. |
| What does the memory limit measure? | jemalloc's `allocated`; the tables' own counts | The first was written first, and would not have worked: entries live in slabs, so eviction frees blocks but rarely a page. |
| What paces loading? | Credits on the wire; a delay before the next read | The delay, with TCP as the credit. The rate falls by 30% per 100 ms while the commit p90 exceeds twice its idle value plus 0.5 ms. Its gain was not measured by itself. |

## The first version hurt other slots

On an 8-core machine (3 compute and 3 storage nodes, `game` at 30,000 ops/s, 500,000 players), kill -9 gave an
outage of 0.75 s, but slots of the *other* nodes had a read p99 of 79 ms. The fetch histogram showed a median of
1.5 to 6 ms and a tail to 96 ms. A command that waits for a fetch delays all later ones on its connection.

On the storage node, scans and fetches shared one sending thread and one priority. Also, loading started when
service did, which left the 400 ms lease wait unused. We changed both together, and opened the fetch connections
at the claim:

| Version, one run each | Outage | Other slots' read p99 |
|---|---|---|
| First (14 s run) | 0.75 s | 79 ms |
| Own thread for fetches, scans at low priority, loading during the lease wait (8 s run) | 0.52 s | 38 ms |
| The same with 2 loader threads instead of 8 | 0.47 s | 9.5 ms |
| No fault | | 4.0 ms |

Each row ran on another machine, so only the large steps mean anything.

## A wrong guess about the tail

With no fault, read p99 was 3 to 5 ms, about one scheduler time slice. We guessed that woken event loops waited
behind background threads, and tried a 100 µs slice (`sched_setattr`) for serving threads, and `SCHED_IDLE` for the
others. One machine gave 0.21 to 0.24 ms with either and 2.8 ms with neither. Another gave 5 to 6 ms with or
without the short slice, and had 2.7 times the steal time. The busy-polling generator was late by 2 ms there too.
The tail follows the hypervisor. Neither change was kept, and the benchmark now reports steal time.

## Handoff pauses

The rolling-restart test failed with `TRYAGAIN`. The logs had claims that recovered in 2 to 13 ms but served after
158 to 197 ms. The likely cause: a replica that had restarted 300 ms earlier assumed a full lease outstanding, which
a release does not cancel. Commands now wait up to 1 s during a planned change, instead of 150 ms.

The logs also showed that all batches of a drain paused together. A target now reports one batch of 256 slots at
a time.

## Evacuation is not good yet

On separate machines with one zone 40 ms away, evacuation began after 3 s. It then caused 551 `TRYAGAIN` replies
and 250 timeouts in 14 s at 20,000 ops/s, and write p99 was still 82 ms 7 s after the onset (12 to 14 ms when
healthy). A third of the scans read from the slow zone, which is now read last. That and the longer wait were not
measured again on separate machines. `handoff-notices.md` and `handoff-evacuation.md` continue this.

## Against full replay

Reference cluster, 300,000 ops/s, 1M players, boards of 2M members, kill -9, three alternating runs of 8 s:

| | `baseline` | On demand (81c2a30) |
|---|---|---|
| Outage | 5.36, 4.65, 4.61 s | 0.44, 0.47, 0.49 s |
| Failed operations | 64,235, 48,065, 48,299 | 8,423, 12,523, 16,444 |
| Other slots' read p99 | 7.2, 4.7, 0.9 ms | 13, 12, 82 ms |

The logs of one kill in a fault run split the outage: detection 12 ms, the assignment's commit and delivery 2 to 4 ms,
fencing and `EpochStart` 9 to 19 ms, the rest of the lease 439 to 467 ms, and 11 ms until a client's first success.

**On demand is worse for the other slots**, and far worse with the full data set, where they time out at 250 ms.
We suspected commands that wait for a fetch ahead of others on a shared connection, the generator's backlog that
arrives all at once, and 40 loader threads on a machine that the load already half fills. `takeover-other-slots.md`
has the profile, in which the two largest causes were none of these.

## A lost write, caused by loading early

Starting the load at recovery opened a race. The event loop reported `Recovered`, and published the commit LSN
just after. If the woken manager preempted it in between, the first slot's scan went out with `min_lsn` 0, and a
replica that had not learned the last commit answered with the state before it.

Two of about 400 random schedules caught it (seeds 13005 and 19012). Both logs had a load of exactly one slot.
The simulator could not: it does not run the threaded driver. The commit LSN is now stored first, and installing a
table asserts that it is set. No test forces the preemption. 298 schedules passed afterwards.

## A claimant's own slot map

In seed 17004 a claimant lost the controller leader just after it reported `Serving`. All other nodes redirected to
it, while its own `CLUSTER SLOTS` named the old owner, so clients that trusted its map wrote nothing for 24 s.
A node now lists the slots that it serves before it sees them advertised.
