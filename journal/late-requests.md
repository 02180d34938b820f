# Requests that arrive after their sender has given up

**Problem.** `tercet restore` wrote a large key as `DEL` and then parts, and after a timeout did so again on a
new connection. The kernel keeps retransmitting the bytes of a closed connection. With the packets to the
compute node dropped for 27 s, a restore of 40 sorted sets exited with status 0, and a minute later four of
the sets were gone.

## The siblings

| Sender | Late request | Harm before |
|---|---|---|
| Restore | `DEL`, `SET`, `RESTORE`, a part | Deletes or overwrites what clients wrote since |
| Import | A transaction that a later attempt has superseded | None: its `WATCH` has failed. The first guess, that import shared the fault, was wrong |
| Import that failed, or was interrupted or killed | A transaction that no attempt followed | It lands in the emptied cluster, or in the next import. Deleting an absent marker fails no watch |
| Import | `CONFIG SET import-clock-ms` | Stops expiry for good |
| Import | `FUNCTION LOAD REPLACE` | Replaces a newer library |
| Restore | Users, settings and functions | None: it is a compare-and-swap at the controller |
| `tercet drain` and the other admin commands | A request to the controller leader | Undoes a later `--cancel`. The leader now ends a session whose request follows another session's, and a client that still waits repeats it |
| Backup | An upload | None: an object's name determines its contents |

## Options for keys

| Option | Verdict |
|---|---|
| Reset the connection on close | Does not reach bytes in a switch, or in the socket of a paused node |
| A connection lease, which the tool waits out before it retries | Every retry costs a lease, and safety rests on clock rates |
| A command that binds a connection to a tool and a generation | A node hears of a new generation only if the retry comes to it. It also needs each slot's epoch at the time of binding, checked under the slot's lock on the path of every command |
| **Await the reply to `WATCH`, then send a transaction that modifies the watched key** | The server already does all of the above: a watch is checked under the slot's lock, and fails when the slot is lost. A paused owner is stopped by its epoch |

Only the last was built. Import's writers moved into the loader, and restore now uses them; its check of list
lengths, which caught one case of this fault, is gone. Each transaction also watches a guard key whose name is
the same for all processes. `SET` and `DEL` of the guard in one transaction abort everything in flight and
leave no key. A process does that at its start and its end. The cost is one small record in each slot.

## Settings and functions

These belong to no slot. A `WATCH` around `CONFIG SET` leaves a window: the node reads the controller's latest
revision after the check, so a pause in between applies the stale change. `CLIENT FENCE` records the
generation of the node's metadata, and the check is made on the very version that the compare-and-swap
replaces. A change that alters nothing fences nothing, so the import stops the clock once more before it
releases it.

## Evidence

The tests hold a connection's bytes in a proxy, and deliver them after the tool has exited: to a healthy
node, to a paused one that then wakes, and to one that lost the slot and got it back.

By hand, in a network namespace, a routing rule sent the packets for the compute node's port into an unused
interface for 27 s, starting when the first keys appeared. After the tool's exit a client added a member to
each of the 40 sets of 20,000, and they were counted 62 s later. One run each:

| Tool | Packets dropped | Exit status | Sets with 20,001 members |
|---|---|---|---|
| Restore, before | 122 | 0 | 36; four were missing |
| Restore, after | 312 | 0 | 40 |
| Import of a file, after | 959 | 0 | 40 |

The transactions cost the restore's own process 4.9 CPU-seconds in place of 3.2 for 613,000 keys. An import of the
same keys, which now also reads its file twice, took 2.6 in place of 1.7. That is one run each, on a busy machine.

A mistake that a test found: the first version restored the users before it deleted its markers, and so
deleted the user that it needed for that.

## Winning the CPU time back

The profile of both tools is flat: `sendto` has 10 to 18%, page faults 10%, `memmove` 8%, and no function of Tercet more than 8%. Each slot takes one transaction, so a small
data set mostly pays for 16,384 times two round trips, and for the fences. We made these changes:

- The final fence covers only slots with an unfinished transaction. A finished one has modified its marker, which already aborts its earlier attempts. That removes a third of the transactions.
- A single request is no longer copied into a 64 KiB buffer, and the restore reuses its buffer for each key.
- The restore queues a slot's keys at once. We expected fewer transactions, but there already was one per slot. It saves the queue's lock: 3 to 9% of the CPU time in three alternating runs.

The first two were measured only together. For 1.2M keys, on a host with steal in unknown rounds, against release 0.1.0:

| Three runs each | CPU-seconds of the tool | Release 0.1.0 | Seconds | Release 0.1.0 |
|---|---|---|---|---|
| Import | 3.5, 4.8, 4.7 | 3.4, 3.6, 3.9 | 2.3, 2.8, 2.8 | 2.1, 2.1, 2.3 |
| Restore | 19.4, 13.3, 9.6 | 7.3, 7.3, 7.9 | 7.9, 4.6, 3.6 | 3.9, 4.6, 4.8 |

What remains is the price of the guarantee. A transaction cannot be sent before the reply to its `WATCH`, so a restore has two round trips for each slot where it had a pipeline, and an
import reads its file twice.

Other files, two runs each without steal, in a build without LTO: 1M players (716 MiB) took 5.6 and 4.9 s against Valkey's 7.0 and 4.1, and 24,000 strings of 20 KB
took 1.7 and 2.3 s against 0.7 and 0.6.
