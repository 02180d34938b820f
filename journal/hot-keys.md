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
