# Fewer messages and timers between compute and storage nodes

## Problem

At 25,000 operations per second and node, `game` cost 72 µs of server CPU time per operation. Each node sent 10,600 append messages and 4,900
confirmations a second, and set a timer 2,600 times. That kept one event loop near 80% utilization, where the node spreads over two, which costs more again.

## Design

**Appends.** While the records of a replica's last message are uncommitted, later ones wait for an interval. That is the nearest replica's *lead*,
the difference between the two shortest round trips of lease renewals, and at most 0.8 ms. So that replica's wait delays no commit. The other two take turns,
so a record waits at most half of the interval for the first of them. With 64 uncommitted records the interval is 0.8 ms whatever the round trips are.

- Nothing waits while fewer than five records are uncommitted. Independent testing (model-run) found that without this rule two closed-loop writers lost 17% of their throughput.
- No rule detects a late replica. If one stalls, the other two have each record within 0.8 ms.
- No replica lags by more than that, so fetches, followers and takeovers see what they saw before.

**One timer** serves appends and confirmations. An event loop sends what is due at the end of each round, so after 64 such sends in a row the timer
is set 1 ms late instead of 0.15 ms, so it expires at most 1,000 times a second.

**Quorum reads, and writes with a TTL,** wait for another zone anyway, so they ask the local replica at intervals of half of its lead.

**Packed records.** Between zones, the fields of a record's 32-byte header are variable-length integers, and the message has the sum of the records' checksums.

## What each change gains

The reference cluster at 150,000 operations per second, with 50,000 players, 1 ms between zones, pinned threads and runs of 5 s, on a machine that ran
nothing else (steal under 0.5%). Figures are medians of three or four alternating runs, in ms and µs. A WAL write took 0.48 to 0.74 ms, varying between runs.

| Zone mode | Read p50; p99 | Write p50; p99 | CPU (range) | Event loops | Lease thread | Append thread |
|---|---|---|---|---|---|---|
| Before (cd7ea820) | 0.42; 0.80 | 2.25; 3.24 | 72 (71-75) | 48 | 8.3 | 11.8 |
| The late timer alone | 0.42; 0.94 | 2.24; 3.38 | 65 (64-67) | 41 | 8.4 | 11.6 |
| Paced appends alone | 0.41; 0.82 | 2.62; 3.74 | 67 (67-68) | 44 | 8.3 | 10.3 |
| **Kept:** both | 0.38; 0.80 | 2.47; 3.63 | 59 (56-63) | 36 | 8.2 | 10.8 |
| Both, without turns | 0.39; 0.87 | 2.73; 4.25 | 62 (61-62) | 38 | 8.2 | 10.6 |
| Both, with an interval of 1.2 ms | 0.38; 0.79 | 2.61; 3.69 | 59 (58-59) | 36 | 8.2 | 10.6 |
| Both, with 2 ms | 0.38; 0.81 | 2.83; 4.29 | 57 (54-59) | 36 | 8.3 | 9.4 |
| Both, and a confirmation every 300 µs instead of 200 | 0.44; 0.84 | 2.45; 3.63 | 55 (52-58) | 35 | 6.1 | 10.8 |
| Both, and the loop sleeps until the grant arrives | 0.41; 0.95 | 2.67; 3.87 | 57 (56-59) | 34 | 8.1 | 10.8 |
| Both, and a WAL write every 0.9 ms at most | 0.38; 0.83 | 2.56; 3.66 | 59 (59-60) | 39 | 8.3 | 9.8 |
| Both, with `--compute-threads 1` | 0.36; 1.06 | 2.53; 3.65 | 54 (54-54) | 30 | 8.2 | 11.0 |
| Both, in lease mode | 0.08; 0.21 | 2.37; 3.63 | 42 (42-44) | 27 | 0.2 | 10.7 |

| Quorum mode, with both | Read p50; p99 | CPU | Lease thread |
|---|---|---|---|
| Every round goes to both replicas | 1.46; 2.10 | 68 | 11.5 |
| **Kept:** the local one is asked less often | 1.43; 1.87 | 64 | 8.7 |

| Data in memory, 0.39 ms per WAL write | Read p50; p99 | Write p50; p99 | CPU |
|---|---|---|---|
| Before | 0.41; 0.94 | 1.94; 2.65 | 70 |
| The late timer alone | 0.40; 0.93 | 1.90; 2.67 | 63 |
| Both | 0.37; 0.95 | 2.11; 2.83 | 56 |

**The trade-off.** Pacing adds 0.2 ms to a write under load. It saves 6 µs per operation, nearly half of the packets between nodes, and 0.04 ms for each read,
and reads are four fifths of the operations. With 1 ms between zones, 16 closed-loop writers on an otherwise idle node get 8,900 writes a second instead of 10,400.
On loopback they get 23,800 against 25,500, which is within the noise.

**Closed-loop writers.** Once all of them wait for commits, no record can join a batch. Their uncommitted records then stay at one peak for over a third of the time, which those of independent
clients never do. At that peak, records are now sent at once. One node on ten cores, with 0.35 ms for a WAL write, one run each:

| | Cluster version 5 | Paced | Unpaced at any recent peak |
|---|---|---|---|
| 16 writers, per second | 9,550 | 8,120 | 9,960 |
| 48 writers, per second (CPU µs) | 25,600 (42) | 24,900 (31) | 27,300 (45) |
| 8,000 independent writes per second, CPU µs | 124 | 85 | 92 |

The last column is the prototype, which did not ask how long the peak lasts, and so cost independent clients 8% more. With the final rule, three alternating runs of 16 writers gave
10,030, 10,110 and 9,570 writes per second, against 9,730, 9,900 and 9,930 for cluster version 5, and 8,080 to 8,150 with pacing alone.

## Faults, writes with a TTL, and packing

A second series, with the same method, on a later build. Each cell has its three runs; the third had 1 to 13% steal, and the others under 3%.

| Case | Figure | Runs |
|---|---|---|
| Healthy | Write p99 | 3.49, 3.71, 7.71 |
| **Kept:** one zone's disks stalled | Write p99 | 4.16, 4.45, 6.69 |
| The same, if a replica without progress for 10 ms halves the interval | Write p99 | 3.55, 4.09, 5.86 |
| The same, if it ends the pacing | Write p99 | 3.50, 3.46, 7.10 |
| One storage node paused, which is the local replica of a sixth of the reads | Read p99 | 1.81, 1.81, 2.29 |
| `SET EX` at 50,000 per second, on 40fbccf1 | CPU | 209, 200, 186 |
| The same now | CPU | 107, 105, 111 |
| Saturated at depth 16, with packed records | CPU | 8.3, 8.4, 9.4 |
| Without them | CPU | 8.6, 8.4, 9.1 |
| Unpinned on loopback | Read p99; write p99 | 3.23; 4.05, 1.84; 3.34, 2.05; 4.13 |
| The same, with a short time slice for the append thread | Read p99; write p99 | 1.39; 2.86, 1.32; 2.83, 4.16; 7.46 |

Stalled disks raise write p99 by a fifth, so the rule that halves the interval was left out. It is the next step if that is too much. The short time slice needs a quieter series.

## The floor

In lease mode, which has no confirmations, an operation costs 42 µs here: 27 on the event loop and 11 for WAL writes. Confirmations at their present pace add 11 µs, and a second event loop 5 to 15.
So 35 µs is out of reach on this machine without fewer wake-ups for clients' requests. A write's floor is the round trip, one WAL write of 0.5 ms, and 0.3 ms in the proxy and the client.

## Bytes between zones

One compute node at 25,000 operations per second, from the counters of its two remote append connections, with 52 bytes of TCP and IP headers for each packet.

| | Messages out; packets in both directions, per second and link | Payload out; in, kB/s | Bytes per operation |
|---|---|---|---|
| Before | 3,530; 7,110 | 776; 54 | 96 |
| Paced | 1,210; 2,460 | 752; 38 | 73 |
| Paced and packed | 1,360; 2,870, on a busier machine | 645; 40 | 67, or 65 at the rate above |

The effects alone are 45 bytes for two zones. What remains is 10 bytes of TCP and IP, 5 of record headers, and 5 of acknowledgements and commit LSNs.
The last could be implied by the position in the stream, but they are what the replica's state machine and its models are built on.

## Not built, or not kept

- **A lazy third replica** (a prototype, never measured on a quiet machine) gets a batch every 4 ms, while the other two get each record at once. It sends more messages than turns do,
  needs a latency estimate, a hedge and a rule that suspends it, and leaves one replica 4 ms behind for fetches and takeovers.
- **A lazy local replica** would close the [short TTL after a frozen zone](fixes/frozen-zone-short-ttl.md) only if it got each record after the commit. Every commit would then wait for the farther
  zone, and the replica that serves fetches would always be behind.
- **Records in the confirmation message** would save the 1,250 local append messages and their acknowledgements, an estimated 3 µs per operation. The append thread blocks
  on its WAL write and TCP bounds its queue, so a stalled disk or a large record would delay confirmations.
- **The replica's clock in acknowledgements** would remove the renewals of writes with a TTL. Where there are reads, those writes share the reads' renewals and cost nothing.
- **Compressing appends** would save more on real values. It would let an observer of encrypted traffic learn about one user's data from the length that another's adds.

## Wrong guesses

- A fixed interval of 0.8 ms, ended early by a commit, looked free on loopback. It cost 2 to 16 closed-loop writers 30% of their throughput, since all but the first waited for a whole commit.
- Timers looked cheap. On this virtual machine, setting one and its expiry each leave the guest, and 3,000 a second cost 8 µs per operation.
- Fewer messages were expected to mean fewer WAL writes. A storage node has three owners, whose messages do not coincide, so its WAL writes stayed at about 1,400 a second.
  With one compute node on three storage nodes they halve, which is why prototypes on that layout promised more.
- Fewer WAL writes were expected to make each one faster on the shared disk. At 900 a second instead of 1,400 they took as long.
