# One scheduler for the disk

**Problem.** Three rate limiters, a lock around scan reads, a gate and a second thread for compaction, a pause after slow WAL
writes, low-priority threads and a detector of their starvation each approximated priority. None knew why data was read. The
low-priority threads held locks that appends and fetches need, and the one scan read in flight limited a volume with 1 ms of latency
to 128 MB/s. Fetches were limited only by eight threads, and nothing refused them.

The scheduler for bulk transfers has about 350 lines and replaces about 370. The queue for fetches adds 100.

## Bulk transfers

| Option | Verdict |
|---|---|
| One transfer in flight, by class | Needs a completion event, so a thread holds a turn during I/O. It caps the rate on a distant volume, and does not prevent a volume's token bucket from emptying |
| A pause after each slow WAL write | On a token bucket the pause starts after the damage, and recurs at a fixed share of the time |
| **A rate that follows the foreground's latency** | One call before each transfer, which the engine already had |

The rate is judged every 100 ms, by the mean latency of WAL writes and of fetches against their own baselines. A baseline is learned in
windows with little bulk traffic, so a disk that is noisy for other reasons lowers the rate only until that is learned. Additive
increase is too slow for 2 GB/s, and multiplicative increase crosses a volume's limit several times a second; CUBIC does neither.
A transfer counts as at least 32 KiB, or narrow scans could use all operations of a small volume.

In the model of `scheduler/tests.rs`, 16 scans beside a stream of WAL writes:

| Disk | Scans, MB/s | Mean WAL write, ms | Without scans |
|---|---|---|---|
| 100,000 operations/s, 2 GB/s | 1,795 | 0.26 | 0.21 |
| 3,000 operations/s, 250 MB/s | 195 | 1.30 | 1.03 |
| 3,000 operations/s from a token bucket that is refilled every 100 ms | 309 | 0.80 | 0.70 |

The model serves requests in order. This rate does not keep fetches from emptying a token bucket; the last section does.

Flushes and compaction keep their old limit, and do not use more of the spare rate: spreading them out is what keeps the healthy write
p99 low (`latency-healthy.md`). The floor for recovery began at 64 MB/s. It was halved when a profile on separate machines showed
that a healthy node already uses most of 3,000 operations per second for its WAL.

Bulk threads have normal priority, and yield before each transfer. `takeover-load-window.md` measured such yielding at about 0.3 ms of
lateness for other threads; it was not measured again here.

## Fetches

A WAL write waits behind the reads in flight. Their number grows by one for each read that takes under 2 ms (or twice the fastest), and
shrinks by one for each other, between 16 and 128.

- The first version let its minimum latency drift upwards, to follow a disk that slows down. Under lasting overload the minimum then
  followed the queue, and the limit grew with it. The drift is gone.
- It also allowed 4 reads and 1 ms. Any shared disk would then have been held at a few thousand reads per second, and have refused
  fetches that it could serve.

**The overload rule** refuses the newest reads while the queue exceeds 25 ms at the disk's measured rate. Three estimates of that rate
were rejected on paper. The mean latency overstates the wait of a burst, since the disk's parallelism is unknown until it is used. The
age of the oldest read refuses everything after one stall. The best short period never sees a token bucket. The rate is therefore the
better of the last two periods of 100 ms with a backlog. In the model, 18,000 fetches per second on a disk of 3,000 keep it fully
busy, wait at most 31 ms and leave under 6 ms of reads ahead of a WAL write; a burst of 1,000 and a stall of 200 ms on a fast disk
refuse nothing. A disk that has stopped refuses nothing either: the compute node leaves it for another replica.

## Volumes with a limit on operations

**Problem.** On a volume capped at 3,000 operations per second, a probe ran at 0.14 ms per read for 15 ms and then blocked for 85 ms, ten times a second. A synchronous write
counted as two operations. A healthy storage node of the slice makes 1,100 to 1,900 WAL writes a second for 5,400 records, because each starts as soon as the last has ended. So the WAL alone can
empty the bucket, and a limit on the reads in flight does nothing for a disk that gives no warning.

| Option | Verdict |
|---|---|
| A flag for the provisioned rate | The default would stay unsafe, and burst credits change the rate |
| Always 4 ms between WAL writes | Tried on the slice: 2,300 disk writes a second became 700, with no visible change in a write p99 of 45 ms. On a 0.3 ms network it would multiply the commit latency |
| Lower the fetch rate after any slow WAL write | On a disk that is noisy for another reason, the rate falls without end, and fetches are refused that it could serve |
| Count operations in fixed windows | A window holds a whole number of refills, so the error is up to one bucket |
| **Count operations between stalls at regular intervals** | Exact, because each stall ends at a refill. Three equal intervals are rare by chance |

All operations then share one clock at 90% of the limit. Fetches may run further ahead of it than WAL writes, but a WAL write waits 3 ms at most. So batching is used up
before any fetch is refused, and no number of fetches delays a commit by more. The rate returns to the limit and passes it along a cubic curve, first within 0.5 s, and within 8 s once the same limit has
been found three times. A mistaken limit is thus gone in 2 s. If stalls continue below the limit twice, they have another cause and are ignored for 30 s.

In the model, 3,000 operations per second refilled every 100 ms, for 30 s including the detection. "Stalled" is the share of the time in which a WAL write takes over 15 ms:

| Offered | Before: stalled; fetches/s; scans, MB/s | After |
|---|---|---|
| WAL writes alone | 67%; 0; 0 | 1.3%; 0; 0 |
| And 1,500 fetches/s | 74%; 604; 0 | 1.5%; 1,499; 0 |
| And 10,000 fetches/s and four scans | 87%; 1,522; 36 | 2.4%; 1,716; 63 |

A fast disk with 20,000 fetches per second refuses none under 10 ms stalls at random intervals or every second, and 1 in 20,000 under stalls exactly every 100 ms.

Two first attempts failed in the model. Counting reads when they start gave limits that were 6% too high, since the number in flight differs between stalls; they now count when they complete. And the reads that had queued during
a stall emptied the next bucket, so the stalls went on at a rate below the limit, and the estimate was discarded. A stall now holds back further reads for its own length, up to 20 ms. Always holding them for 20 ms refused
52 fetches a second on the fast disk with regular stalls.

With Linux's throttle at 2,000 writes per second on one storage node, for 30 s on a heavily loaded machine, WAL writes above 32 ms fell from 314 to 17 (one run each). A first run, at 1,200, only halved them.
Unrelated stalls of 5 to 15 ms presumably broke the series, and the limit was under the least that was then accepted; both were changed together. The measured limit moved between 1,330 and 1,920, presumably as a write cost three operations or two.
Two further limits were logged, at least one of them falsely by an uncapped node; such a limit expires in 2 s.

**Scans while fetches are refused.** Slow fetches held recovery scans at their floor of 32 MB/s on exactly the disks whose overload only loading can end. On the slice one transfer of 128 KiB removes 0.18 fetches
per second, so it pays for its operation in 6 s. The floor is doubled while fetches are refused, which is what a compute node's link takes there.

## False limits on a saturated disk

On a disk with no cap, the detector reported 18 limits in 65 s on three nodes, of 815 to 15,000 operations per second. When a disk is saturated, every WAL write takes over 5 ms, so consecutive
writes end at equal intervals and look like the refills of a token bucket. A false limit throttles WAL writes and fetches just when they are needed. The preload of 15M players took 142 s with the
detector, against 114 and 121 s before it (one run each), which may be this.

A series now counts only if its stalls are at least 40 ms apart. Of 29 series in one run of 50 s, one remains. In the model, random stalls every 15 to 40 ms had refused 90 of 20,000 fetches a second, and
now refuse none. The price is that a volume which refills more often than that is not detected.
