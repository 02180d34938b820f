# Scripts that outlive their node

## Problem

Each node had its own script cache. After `SCRIPT LOAD` on every node and the restart of one, `MULTI`, `DECR`,
`EVALSHA`, `EXEC` gave `[-2, NOSCRIPT]`: a debit without its grant. Clients' helpers recover from `NOSCRIPT` only
outside a transaction. Some send `EVAL` once and `EVALSHA` from then on, so `SCRIPT LOAD` is not the only source.
Redis 7.2 keeps every script until a restart; 7.4 keeps those from `SCRIPT LOAD`, and the last 500 from `EVAL`.

## Where to keep them

Only the chosen option was built, so there are no comparative figures.

| Option | Verdict |
|---|---|
| In the log of the slot that ran the script | A client evaluates on one slot and calls by digest on another. `SCRIPT LOAD` has no slot |
| Ask the other nodes on a miss | Lost when all nodes restart, and a command waits for a silent peer |
| One metadata value, like the libraries | Each new script sends all of them through Raft and to every node: quadratic |
| One metadata entry per script | Chosen. A delta carries one script, and backups already copy metadata |

An owner learns of its slots from the topology, which also holds the scripts, so a miss needs no request.

`EVAL` does not wait for the controllers. `SCRIPT LOAD` is on the data path too, because redis-py sends it after
`NOSCRIPT`. It waits until 500 ms after the node's queue was last empty, so an outage delays commands once.

Applications that format their arguments into the source produce unbounded distinct scripts. Plain LRU would turn
each into two Raft entries and two topology versions, on the controllers that handle takeovers. Instead a stored
script is not replaced for ten minutes, which bounds the whole cluster to about 2,500 insertions in that time. A
script moves to the second class when a client uses its digest, so generated `EVAL` scripts cannot keep it out.

## When the script is missing anyway

A node can die before the copy is made, and the room is finite. So Tercet can never prove that Redis would not
have had a script, and `EXEC` checks the digests before it executes anything.

| Reply | Verdict |
|---|---|
| `NOSCRIPT` when the command is queued | A client that resends on a command's `NOSCRIPT` would run the script outside the transaction |
| `TRYAGAIN` | The retry would fail in the same way |
| `EXECABORT` with the reason | Chosen, if another command may write. Otherwise the reply stays that of Redis |

This differs from Redis for a digest that was never loaded, where Redis applies the other half.

Two other failures could split a transaction. Reaching the limit on running scripts now rolls it back. And `FCALL` loaded
a library into a new interpreter under the 500 ms timeout of `FUNCTION LOAD`, so a pause of the process failed the call.
Top-level code has no source of nondeterminism, so only the first load needs that timeout.
