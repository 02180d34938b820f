# The queue of a slot's lock

**Problem.** Each unlock woke every waiter, and any of them could win. With 3,000 connections on one slot, [some waited 22 s](fixes/slot-lock-starves-waiters.md) at a mean of 2.4 s,
and [expiry stopped](fixes/busy-slot-stops-expiry.md).

**Decision.** The lock is unchanged, and so is the path of a command that executes inline. A command that must wait takes a ticket, which leaves the queue when it is dropped.
Only tickets within eight numbers of the oldest try the lock. A new command may take a free lock until the oldest ticket is 50 ms old.

| Option | Result |
|---|---|
| Wake one waiter inside the lock | Not built. Many callers register a waker and never try again, so the wake-up could be lost. A hot slot would also be idle for a scheduling delay after each command |
| Tickets for all scripts and transactions whenever the queue is not empty | Fair, but the queue of short scripts never drained. With 500 connections they fell from 82, 83 and 101 thousand per second to 40, 36 and 52. We had guessed that the window of eight would prevent this |
| The same, with the bypass of 50 ms | Chosen |
| Tickets for the evictor | Not built. One long script would stop the eviction of all slots, so [scripts evict for themselves](fixes/busy-slot-is-not-evicted.md) |

**Cost for one hot slot.** Thousand commands per second in three alternating runs, with debug builds and four event loops on a busy machine.
The medians differ by less than the runs do, so a cost of 10 to 20% cannot be excluded. No release build was measured.

| Command | Connections | Before | After |
|---|---|---|---|
| ZINCRBY | 32 | 34, 34, 57 | 38, 55, 37 |
| ZINCRBY | 500 | 108, 129, 135 | 106, 126, 83 |
| A script with one ZCARD | 32 | 84, 89, 92 | 76, 83, 55 |
| A script with one ZCARD | 500 | 101, 121, 109 | 125, 126, 60 |

With 3,000 connections and scripts of 400 calls, the longest wait is now 1.2 s at a mean of 0.9 s.

**Not covered.** Ownership changes, fetched keys and a command that holds another slot take no ticket. They compete with the eight at each unlock.
