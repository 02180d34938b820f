# Nodes with an ambiguous identity

## Problem

A node's advertised address is its identity, and nothing checked it.

| Mistake | Result |
|---|---|
| Two compute nodes with `--listen 0.0.0.0:P`, or the same `--advertise` | Each registration displaced the other, twice a second, and the status was `healthy` |
| Two storage nodes with one address, or one copied disk | By reading: they supersede each other, or two processes act as one replica |
| A compute node in zone `A` | It got slots, and counted as a fourth zone |
| Two controller names that resolve to one process | It counted its own answers as a quorum |

## Options for duplicates

1. **The node connects to its own advertised address.** It needs no controller, but fails behind NAT without
   hairpinning, and before a pod's name resolves. Not built.
2. **The state machine refuses an address whose node is not down.** A crashed node restarts before it is marked as down.
   A changed rule would also replay old log entries differently, and so allocate other node IDs. Not built.
3. **The leader holds the registration while the other process reports (chosen).** A crashed compute process has lost its
   session, so its successor does not wait. A storage node waits until its predecessor's last report expires. After 3 s
   the registration is refused, and the process exits.

A new leader has no reports for a moment, and can admit the duplicate. The displaced process then registers again, is
refused, and exits. So one of the two always stops, but not always the newer one.

A compute node can register before bootstrap fixes the zones. Bootstrap omits it, the planner removes it, and its next
registration is refused.

## Controllers

The called controller sends its advertised address first, and the caller compares it with the name that it called. This
costs no round trip without TLS. Controllers that share a zone are only reported: refusing them would block the
replacement of a controller during a zone's outage.

## Idle connections

The metrics port accepted connections until the process had no files left. A limit with a waiting queue would let idle
connections block probes, and a timeout alone bounds nothing. The port now closes its oldest connection at the limit. The
internal port allowed 1,024 pending handshakes, which is all that a process has under a common limit. Each port now gets
at most an eighth of the open files.
