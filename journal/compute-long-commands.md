# Long scripts and commands delay only their own slot

## Problem

An event loop serves thousands of connections and also the append connections to storage. A script can run
for seconds, or need an undeclared key that is not resident, and one command can visit millions of members.

## Scripts

| Option | Outcome |
|---|---|
| Lua coroutines | Lua 5.1 cannot yield across `pcall` or a C function. Not built. |
| Every script on another thread | Two thread wake-ups for each purchase script. Not built. |
| Roll back, and run again on another thread | Transactions change the table in place and have no rollback. Not built. |
| **A stack per script** (corosensei) | Chosen. The script suspends in the instruction hook or in `redis.call`, and keeps the slot's lock. |

Stopping a script that has written drops the slot's table, and claims the slot again in a new epoch. That is
slow, but it is rare and needs no undo log. So unlike Redis there is no unkillable script.

Two mistakes:

- The first version refused each insertion by a script while storage was full. A fault test found a script whose
  LPOP committed although its next SET was refused. The decision is now made once, at the first write.
- Fetching under the lock is wrong for a large key that is still loading, because the loader needs the lock. A
  script that has not written now releases the slot, fetches the member and starts again.

## Single commands

Handlers borrow the table and cannot yield. Offloading every O(N) command would add two wake-ups to HGETALL of
an inventory and ZREVRANGE of a top 10. So the cost is estimated from the arguments first, and only then from
the size of the keys, and a command over about 1 ms moves to a second thread together with the slot's lock.
HGETALL pays one extra lookup for that. GET does not, so a very large string is still copied on the event loop.

The longest GET on another slot, sent every millisecond while the long request ran three times. One event
loop, dev profile, a loaded machine, three alternating runs:

| Long request | Without offloading | With offloading |
|---|---|---|
| `ZRANGE z 0 -1 WITHSCORES`, 1M members | 96.6, 105.9, 101.8 ms | 1.7, 1.7, 2.0 ms |
| A script of 50M loop iterations (suspends in both) | 0.4, 0.5, 0.4 ms | 0.4, 0.6, 4.1 ms |

## Expensive unless known to be cheap

The first estimate listed the expensive commands, and counted only the keys flagged `ACCESS`. ZREMRANGEBYSCORE of 14M members
therefore ran on the event loop for 13 s, and LREM, LPOS, GEOSEARCH, a large COUNT and others did the same.

The list is now inverted: a command is charged for all of its keys unless it has a known bound. Four things that a count of
elements does not show needed their own answer.

| Case | Answer | Rejected |
|---|---|---|
| A read of one very large element | The reply writer has a limit. Above it, it only counts, and the read is repeated on another thread | Looking up each key twice, which GET would pay |
| A write that returns one, such as LPOP | Each large collection remembers its largest block | The mean, which one outlier among a million elements does not move |
| A hash whose fields expire together | The estimate counts them, without changing the table | The old estimate's own lookup, which expired them |
| A read of the committed version of a key that was just deleted | The larger version is measured | |

That left three holes, which `compute-event-loop-holes.md` closes: expired fields, very many arguments, and Lua's long steps.

One offload thread for each loop was not enough: a second expensive command waited behind the first with its own slot locked.
Each loop now starts up to eight. A large request is shared with that thread instead of being copied twice, and a large reply
waits until the buffer before it has been sent instead of being appended to it. Removing most of a sorted set now replaces the key
with the members that remain, so it logs those and frees the rest in the background. A stopped script with up to 64 KiB of changes
is undone in memory, without a reload of its slot.

CPU time of the event loop for one command on 10M members, summed over all its turns, with the reply suppressed. Dev profile,
one run of `cargo test -p tercet --test client_sessions ten_million -- --ignored --nocapture`:

| Command | ms |
|---|---|
| ZRANGE, ZRANGEBYLEX, ZSCAN and GEOSEARCH of everything | 1.0, 0.9, 2.2, 0.8 |
| SETRANGE at 200 MB, and MGET of that key three times | 0.5, 0.5 |
| ZREMRANGEBYSCORE of 9M members | 0.4 |
| ZREMRANGEBYSCORE of 1M members, including the sending of its record | 56 |
| A script that takes the DUMP, and copies it into Lua (not kept in the test) | 143 |

At b3146ed and 1M members, ZRANGEBYLEX took 26 ms and ZSCAN 720 ms.

The walk of the command table first failed at 10M elements with 204 ms for `XREVRANGE COUNT 10`. The test used glibc's allocator.
With jemalloc, which the server uses, it passes; the likely cause is glibc's deferred coalescing of an earlier deallocation.

### Cost for cheap commands

Instructions of the event loop per operation, without the kernel, by Callgrind: release build, one loop, `valkey-benchmark -n 48000
-r 5000 -c 4 -d 100`. "After" includes the client memory budget and key sampling at one command in 256. Medians of three runs,
which differ by up to 2% because batches do. Valgrind needed a build without `memory-holder` and with rustix's `use-libc-auxv`.

| Case | Before | After |
|---|---|---|
| GET, depth 16 | 4,399 | 4,314 |
| GET, depth 1 | 6,490 | 6,604 |
| SET, depth 16 | 14,636 | 14,961 |
| HSET on one large hash, depth 16 | 12,523 | 12,941 |

The first version took 4,608 for GET at depth 16, sampling about one command in ten. Taking the effects buffer only for writes, and the
lower sampling rate, removed that. It took 14,100 for HSET, because finding the committed version read the key's whole undo log.

A command still has two paths, inline and as an operation. They now share the estimate, the execution and the logging, and differ
in admission. One path would allocate a future and copy the arguments for every GET, and was not built.
