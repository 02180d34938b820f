# One budget for the buffers of all connections

## Problem

Every limit was per connection. 300 clients that did not read took 7 GB, and one MGET that repeated a key took 4.5 GB.

## Options

| Option | Outcome |
|---|---|
| Close the largest connections above a limit, as `maxmemory-clients` does | Not enough. The reply has been built by then, and well-behaved bulk clients would be closed instead of slowed. |
| Stop reading and executing above a limit | Deadlocks: partial requests fill the budget and none can finish. A 512 MiB value would not fit either. |
| Stream a large reply as the client reads | Not built. The slot would stay locked, or the value pinned, at the client's pace. |
| **Wait at half the limit, exempt one connection at a time, and close those that make no progress** | Chosen. |

A read that finds its reply too long learns the exact length without copying, unlocks the slot, waits for that much, and starts again.
A write cannot start again, so its estimated cost is reserved first. Transactions and push messages cannot wait at all, and use the
upper half. A connection below 32 KiB touches no shared counter.

## Measurements

Growth of the peak RSS in MiB, with a limit of 64 MiB, 200 connections and a value of 2 MiB. Dev profile, single runs of
`cargo test -p tercet --test client_sessions client_memory -- --show-output`:

| Clients | b3146ed | Now |
|---|---|---|
| Do not read the replies of GET, of transactions, of scripts | not measured | 55, 90, 95 |
| Do not finish a 3 MiB request; then also leave it in an open MULTI | 745 for the first | 117; 179 |
| Subscribe and do not read | not measured | 190 |
| MGET, HMGET and HGETEX that repeat the value 1,000 times | a reply of 2 GB | 129 |

## What failed

- The transactions case first grew by 581 MiB while the counted usage stayed within the limit. Each offload thread's jemalloc arena kept
  its freed pages; one arena for all of them gave 410. The rest was the capacity of partly sent buffers, of which only the length was
  counted. Reallocating those gave 90.
- Connections that waited for the exemption were never closed, since they were not at fault. With 200 unfinished requests, each
  got its turn and stalled for 2 s. They are now closed too, but only when the holder itself has stalled.
- The first test demanded that a well-behaved 2 MiB GET succeed at once behind 200 stalled clients. Until a client has been sent something,
  nothing distinguishes it from them, so it [waits until they are closed](fixes/reply-behind-stalled-clients.md). Small requests are not affected.
- The test's first bound counted the limit once, plus the exemption. A buffer that grows by doubling leaves as much again in freed
  pages, which the subscribers' case showed, so the documented bound counts the limit twice.

## Key lists

KEYS and SCAN were charged only once their reply existed. They now reserve as they collect, and wait between slots.

The first version reserved after each batch of 512 keys. With 200 clients and names of 2 KB, every client held 1 MB before it first
waited, and the RSS grew by 312 MiB. A batch that does not fit is now only measured, and repeated after the wait: 92 MiB. The keys are
also kept in chunks, since one buffer was copied whole on the event loop each time that it doubled.

SORT could copy one value once for each element of a list, through `BY` or `GET`, without limit. The copies are now limited in
proportion to the slot. HGETEX and XCLAIM, which can repeat an element, reserve for each repetition.

## Scripts

Each of 1,024 suspended scripts could hold a heap of 256 MiB, a reply of any size, and 1 GiB of changes. Each idle interpreter could keep 64 MiB.

| Option | Outcome |
|---|---|
| A lower heap limit | Breaks scripts that work, and 1,024 times any useful limit is still no bound |
| Charge the connection | Not built. A script waits with its slot locked, and the connections' permit may belong to a large request for that slot: a deadlock until a timeout. It would also make slots wait for clients that do not read |
| Undo the script, wait, and start again | Not built. Undoing more than 64 KiB reloads the slot |
| **A budget of their own, with one exempt script** | Chosen. The exempt script already has its slot, so it finishes |

The allocator asks the host before the heap outgrows its reservation, and the script's stack lets it wait there. The encoders' buffers, the
reply of each `redis.call` and the pending effects and messages count too. A result keeps the script's charge until the connection has memory for
it, after the slot is unlocked; before, the connection was closed if it had none.

Forty concurrent scripts with a heap and a result of 20 MB each, which is 1.6 GB in all, complete with a limit of 64 MiB, and the peak RSS grows by
190 to 200 MiB (three runs of `concurrent_scripts_with_large_heaps_and_results_all_complete`).

Not counted: the touched part of a script's 4 MiB stack, which only deep recursion through C functions makes large, and the
intermediate results of commands such as SUNION, which are proportional to their keys and limited to eight per event loop.
