# Isolating tests that run real clusters

## Problem

Many test processes start nine-process clusters at once, pause and kill their members, and are themselves killed
by timeouts. None of the choices below was measured against its alternatives.

| Need | Rejected | Chosen |
|---|---|---|
| A block of ports | Binding port 0 gives one port, which an outgoing connection can take during a restart. Lock files depend on `TMPDIR` and the user | Blocks outside the ephemeral range, locked by binding the UDP port of the same number |
| No survivors | `Drop` does not run after SIGKILL. `PR_SET_PDEATHSIG` fires when the spawning *thread* exits, and misses grandchildren | One process group, and a shell that kills it when a pipe closes |
| No false failure detection | `--test-threads` does not span processes | File locks: one cluster per three cores, re-entrant within a thread |
| Third-party suites with fixed ports | Excluding tests by name can miss one that connects to a developer's server on 6379 | A new network namespace; the runner refuses to start elsewhere |

## What the conformance suites found

On the first run, 14 of 27 Tcl units passed. The bugs were mostly outside the data commands: `CLIENT REPLY OFF`
suppressed pushes, broadcast tracking did not batch keys, MONITOR omitted aborted transactions, and scripts
differed in table order and argument count. Running each suite on Redis 7.2 first separated those from tests that
are merely out of date.
