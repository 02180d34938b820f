# A write reserves memory for what it logs

## Problem

Each effect repeats its key. A request of 2.9 MB became a record of 1 GB, which exists three times while it is logged. Only commands that build a result reserved memory.

## Options

| Option | Outcome |
|---|---|
| Log the key once for each run of effects | Not built. Storage sorts and merges single effects, so every format would change |
| Stop the effects at the reservation, undo the command and repeat it with more | Not built. A command within a transaction cannot be undone alone, and a large rollback reloads the slot |
| Reserve a multiple of the command's cost | Not built. The cost of `LTRIM`, `XTRIM` or an intersection counts elements that are never logged, so they would get a false `OOM` |
| **Count the logged elements of each command, and check that with a counting allocator** | Chosen |

`commands_allocate_about_what_is_reserved` runs every data command with short keys and 60,000 elements, with keys of 3 KB, and with elements of 800 bytes.
It fails above 125% of the reservation plus 4 MiB, beyond the copies of the request and the reply, which have limits of their own. It also fails if a node of 1 GiB would refuse a case.

Before the change, 108 of its cases failed, by up to 1.3 GB.

## Wrong guesses

- The first estimates, from reading the handlers, failed 17 of the test's cases. They omitted `BITFIELD`, moves between lists, the index of field deadlines, and the names of expired fields.
- Charging a JSON delta's key like its other bytes asked for ten times the keys' size, of which three are needed.
- A reservation that doubles refused a command that needed 276 MB of 500.
- Charging a trim by `MINID` or a consumer's history for the whole stream or group would have evicted the cache for routine commands.

## Remains

The length of expired fields' names is a sample. A compiled regular expression is not reserved, and a command has at most 16 of about 3 MiB.

Reservations and connections' buffers come out of `--total-memory`, so resident memory can still exceed 110% of `--max-memory`. Keeping them within that would refuse commands that fit the machine, and was not built.
