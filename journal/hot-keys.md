# Finding the hottest and the largest keys

`tercet status` named a hot slot but not its key, and `redis-cli --hotkeys` failed.

| Option | Outcome |
|---|---|
| An LFU counter in each entry, as in Redis | Not built. It costs a byte and a random number per access, and the status would need a scan of all keys. |
| Count every command in a sketch | Not built. It adds a hash and shared cache lines to each command. |
| **Sample about 2,000 commands per second** | Chosen. Other commands decrement a counter, and the cost does not grow with the load. |

A key with 2% of 100,000 commands per second is estimated within 15% (the unit test). The cost is part of the table in
`compute-long-commands.md`: `record_call` grew by about 10 of 4,300 instructions per GET.

Samples miss a large key that nobody uses, so sizes come from a slow scan. No key is larger than its slot, so the scan starts with the
largest slots and skips those below the fifth-largest key.

OBJECT FREQ first fetched nothing, so that `--hotkeys` would not load every evicted key. It then returned 0 for an absent key of a slot
that was not resident, which the differential test caught. It now fetches.

Key names can be session tokens, so they are left out of the status page, which needs no credentials.

## The cost, measured

The limit is 1% of throughput, which is less than two timed runs differ by. So we counted instructions with Callgrind: 3M pipelined GETs on one
event loop, in builds with and without the sampling and its tasks. The build needs rustix's `use-libc-auxv`, and `memory-holder` must not start.

| Instructions | With | Without |
|---|---|---|
| Event loop | 13.13 billion | 12.76 billion |
| Each command's countdown | 4.5 | |
| Each sample | 795 | |
| The ranking and the scan, each second | 3.8 million | |

The difference of 2.9% is not the cost at full speed. Under Callgrind the node served 19,000 GETs per second, so it sampled every tenth. The sample rate is fixed, which
makes the cost 5.4 million instructions per second, plus 0.1% of a GET. A saturated node shows it in `perf`, with two event loops and `game`:

| Load | The whole maintenance thread, which has other tasks too | `record_sample` |
|---|---|---|
| Closed loop, 134,000 operations per second | 0.20% of the node's CPU time | Under 0.02% |
| 25,000 per second | 0.25% | 0.02% |
