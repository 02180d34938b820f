# Writes that do not await a reply

## Problem

A caller sends a write to a slot's former owner, its library learns of the move, and the caller's next write goes straight to the new owner.
With real libraries, 20 returns of a node reordered 34 writes of node-redis and 2 of ioredis.

There are two races. If the earlier write is forwarded, it only has to arrive first. If it is redirected, the library sends it again behind the later one, on the same connection.

## Decision

The new owner holds a connection's first write after a handoff for 20 ms, once for each former owner, for node-redis and StackExchange.Redis.
The table gives the runs with a reordered write, of 500 in the seeded test. Each has one handoff, and a write about every 2 ms.

| Model | Without the hold | With it | What remains |
|---|---|---|---|
| node-redis | 3 | 0 | |
| StackExchange.Redis | 220 | 141 | It is told of a move while the former owner's connection waits for another slot's handoff |
| ioredis, single commands | 8 | 6 | The second race. It gets no hold |

The owner now also [fails an overtaken write](overtaken-writes.md), which covers what remains in this table.

## Options not taken

- **Asking the former owner** whether it has forwarded all that it has read. That would replace the timer by an event, but needs a message, and an index of connections by client address.
  A request that is still in the network would need the timer anyway.
- **A hold for each slot.** A busy connection would wait thousands of times in one drain.
- **Never redirecting a write of ioredis.** Only MOVED, CLUSTERDOWN or a closed connection makes it reload its map, and the last two scatter its requests. A client that only writes would never learn the owner.
- **An error for a write that was in flight when the first MOVED was sent.** It would fail callers of a hot slot that need no order, and the second segment of a pipeline, in every planned move.
- **Withholding the first MOVED.** A caller that awaits nothing keeps sending, and a reload for another reason then overtakes everything that is withheld.

## With the real node-redis

The gain of the hold is shown only in the model. In 80 moves each, run side by side, neither the build with it nor the one without reordered a write. At a load average of about 100, 60 moves reordered 9 writes
with the hold, presumably because the former owner stalled for over 20 ms.
