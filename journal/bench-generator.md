# The load generator

All figures are single runs of 2 to 6 s with the dev profile, on a 32-core machine that was also
compiling. They guided the design and are not results.

## Problem

Read p99 targets are 0.5 to 1 ms at 300,000 operations per second, measured from the intended send
time. So the generator's own scheduling error must be far below that, and it must not make a peer look
worse than it is.

## Scheduling

Tokio's timers and `epoll_wait` round up to 1 ms, which alone would exceed the target. A thread per
connection would need 1,000 to 10,000 threads. Neither was built. Each generator thread instead runs its
own `mio` loop, which busy-polls, or sleeps on a `timerfd` with `--no-busy-poll`.

| Load | Generator lag, p50/p99/p99.9 ms |
|---|---|
| 20,000/s, 2 threads | 0.00/0.03/0.06 |
| 300,000/s, 10 threads | 0.00/0.08/0.18 |
| 20,000/s, 2 threads, load average 60 | 0.63/27/46 |

The last row is why every report prints the lag: it shows when a run measured the machine.

Busy-polling is the default because a send to a sleeping client costs the server about 18 µs instead of
8 µs on this hardware. A saturating test did not show it: one Valkey served 88,000 GETs per second to
two polling threads and 106,000 to two sleeping ones, which at that load probably never slept. It was not
measured at partial load.

## A fair durable peer

A replica can answer an acknowledgement request before its sync, and then says nothing for up to 1 s. In
a closed loop every connection can end up waiting. The benchmark therefore sends each primary an
unsatisfiable `WAIT` every 2 ms. One Valkey primary, SET, 166 connections:

| | kops/s | Longest stall |
|---|---|---|
| Without | 16.7 | 997 ms |
| With | 18.9 | 15 ms |

WAITAOF in the same packet, or as a second round trip (kops/s, Valkey / Redis):

| | Same packet | Second round trip |
|---|---|---|
| game, depth 1 | 26.7 / 32.1 | 30.2 / 29.9 |
| game, depth 16 | 102 / 126 | 136 / 111 |
| SET, depth 1 | 18.9 / 18.1 | 21.9 / 20.8 |
| SET, depth 16 | 117 / 104 | 106 / 86 |

Neither wins. The same packet is the default, and `--waitaof separate` selects the other. Redis showed a
1 s write p99 in two runs with a 1 s warm-up, and not in one with the default 2 s.

Six single-threaded Valkey primaries were saturated by `game` at 300,000/s (5.9 cores, read p99 228 ms).
A latency comparison at that rate must also try `--peer-arguments '--io-threads 2'`.

## Measuring unavailability

At Zipf 0.99 a cold slot gets a few operations per second, so the gap between its successes mostly
measures the workload. An outage therefore counts only while a request is outstanding, and a failed
operation leaves a probe that retries until the slot answers. This gave 1.35 s for a paused Valkey primary
and 1.79 s for a killed one, at `cluster-node-timeout 1000`.

When a slot recovers, up to 250 ms of its backlog moves to the survivors' connections. In one queue it
would delay other slots inside the generator, and the server would be blamed. Retries have their own
queue and at most a quarter of the connections. The gain of this was not measured by itself.

## Checking answers without a model

A copy of the data would double the benchmark's memory and add cache misses to each operation. Instead,
values prove their own identity: a session is a slice of a random pool chosen by (player, version), and
a count or score has a fixed residue modulo 1,000. Staleness needs only 16 bytes per player. A lost
HINCRBY or ZINCRBY is not detected; that is the job of `tercet-chaos`.
