# Replaying a record costs about its size and its value's

## Problem

Every storage node replays a record twice in its flush, and appends slow down behind the flush. A record whose replay was quadratic therefore stopped other slots for 50 s.

## Options

| Option | Outcome |
|---|---|
| Log the whole document if deltas × chunks exceeds its size | Not built. The owner, many single commands, rollbacks and the records already in a log would stay quadratic |
| Keep a gap in a document's list of chunks | Not built. It is linear only for changes in order, and members are removed in the order of their names |
| **Keep the chunks in blocks of 64 to 511** | Chosen. The limit of 64 MiB leaves a few thousand blocks, so a third level would gain nothing |

A stream keeps up to √n empty chunks before it removes them together. `LREM` logs indexes unless it removes 1/256 of the list, so a replayed search visits at most 256 elements for each that it removes.
No encoding has changed.

## Measurements

`benchmark_worst_records` replays changes of half of the elements in random order. One run each, in the dev profile, on a busy machine.

| Record | 200,000 elements, before | After | 2,000,000, before | After |
|---|---|---|---|---|
| `SETBIT` | 61 ms | 9 ms | 0.17 s | 0.09 s |
| `HDEL` | 28 ms | 39 ms | 0.9 s | 0.5 s |
| `SREM` | 32 ms | 29 ms | 0.6 s | 0.6 s |
| `ZREM` | 104 ms | 72 ms | 2 s | 1 s |
| `LREM` of 200 elements each, for a tenth of the list | 40 ms | 3 ms | 4 s | 0.2 s |
| `LSET` of a longer element | 104 ms | 47 ms | 1 s | 1 s |
| `XDEL` | 226 ms | 96 ms | 2 s | 1 s |
| `XDEL` of all entries, of 4 KB and 1/40 as many | 46 ms | 4 ms | 0.85 s | 0.1 s |
| `JSON.DEL` of members | 653 ms | 197 ms | 24 s | 3 s |
| `JSON.ARRINSERT` | 1 s | 101 ms | 54 s | 1 s |

The code of strings, hashes, sets, sorted sets and `LSET` has not changed, so their differences are noise.

## Remains

An insertion or removal in the middle of a list still renumbers up to half of its chunks.
