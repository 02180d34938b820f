# Confirmations and polling that follow the load

**Problem.** An operation costs about 60 µs against a floor of 30, and halving the rate [saves little](full-size.md). Neither option below was kept, because each raises read p99.
Commit cae32aa1 has both behind switches.

## Where the time goes

The reference cluster at 150,000 operations per second, in µs per operation, from the threads' CPU times:

| Thread | µs | What sets it |
|---|---|---|
| The first event loop | 40 | It [polls](busy-polling.md), and so uses one core whatever it sends |
| The second event loop | 1 to 9 | How often the first is over 90% busy |
| Leases of storage nodes | 8 | 0.2 confirmations per operation, each with a wake-up |
| Appends of storage nodes | 11 | WAL writes follow each other without a pause |

So polling alone exceeds the floor, and fewer messages can save time only in the last three rows. In a profile of the loop, no function of Tercet had 3%.

## Options

- **Deadline.** While the pace limits the rounds of confirmations, the interval starts at the first waiting read instead of the previous round. The longest wait stays 200 µs, and sparser reads cause fewer rounds.
- **Single.** The first loop polls only while it is the only active one.

Release builds on a machine that ran nothing else, with `--warmup 3s --duration 4s`. Each cell is the median (worst) of six alternating runs, in ms and µs. The first pinned run of each had 1.4 to 3.6% steal.

| | Pinned: read p99 | CPU | Not pinned: read p99 | CPU |
|---|---|---|---|---|
| **Kept:** neither | 0.64 (1.91) | 65 (68) | 0.75 (1.38) | 68 (74) |
| Deadline | 0.71 (2.19) | 64 (65) | 0.78 (0.80) | 62 (70) |
| Single | 0.69 (2.08) | 64 (67) | 0.88 (1.27) | 65 (66) |

| 75,000 per second, pinned, two runs; a third had over 20% steal | Read p50 | Read p99 | CPU |
|---|---|---|---|
| Neither | 0.26, 0.26 | 0.61, 0.59 | 117, 116 |
| Deadline | 0.31, 0.31 | 0.76, 0.65 | 110, 111 |

**Appends** were not tried again. A longer interval for them, or between WAL writes, [saved 0 to 2 µs](append-pacing.md#what-each-change-gains) and added to each write's latency.

**Wrong guess.** With the same longest wait, the deadline should have left p99 alone. But the first read of every round then waits that long, where before few did.
At a lower load, a message is saved only if a request waits for others, and the core that it saves is idle.
