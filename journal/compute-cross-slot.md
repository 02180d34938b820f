# Keys in several slots

## Problem

A cluster with one compute node should serve clients that are not cluster-aware, but it answered `MGET a b` with
CROSSSLOT, as a one-node Redis Cluster does. Each slot has its own log, so no record can span slots.

## Options

| Option | Result |
|---|---|
| Keep CROSSSLOT | Breaks the usual multi-key calls of such clients. |
| Hash every key to one slot | Makes everything atomic, but uses one lock, and the cluster could never gain a second node. |
| Commit across logs in two phases | A claim would depend on other slots' logs, which changes the replication protocol. Not built. |
| Lock all the slots, and log a record in each | Looks atomic until a crash keeps only some records, so applications would rely on a guarantee that does not hold. |
| **Split by slot on the server** | The guarantee that cluster clients give when they split the same six commands. |

MSETNX, RENAME, set algebra, WATCH, transactions and scripts still get CROSSSLOT. So does every command on a node that
does not own all slots, even if it owns those of the keys: otherwise success would depend on placement.

## Why the promises hold

- P1 and P2: each part takes the ordinary path (lease, residency, one record), and the reply waits for every part's commit.
- P4: nothing is split inside MULTI or a script.
- I7: once a part has written, any failure is UNKNOWNOUTCOME. Before that, a retryable error refuses all of the command's
  slots for the rest of the pipeline, so that the retry cannot be reordered.

A reply can have only one commit dependency, so the command itself waits, and pipelined cross-slot writes take one commit
each. Commands within one slot gain no work: the check is in the error branch of the slot computation.

## A bug in the first version

A slot's keys execute as single-key commands, and each chose between the committed and the latest view. With a transaction
on `{a}x` and `{a}y` uncommitted, and no committed version of the large `{a}y`, `MGET {a}x {a}y other` returned half of the
transaction. A slot with several keys now always reads the latest view and waits for its commit.
