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

The model serves requests in order. The scheduler was not run on a real volume with a rate limit. Fetches are limited in number and
not in rate, so enough of them can still empty a token bucket, and WAL writes then wait for its refill.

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
