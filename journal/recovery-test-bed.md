# What limits recovery on separate machines

**Problem.** With one zone 40 ms slower, recovery took 0.6 s on 3,600 connections and 5.7 s on 10,800, and the other zones' slots were 1.5 to 3 times slower than when healthy
(`recovery-time.md`). The suspects were reconnections with TLS handshakes, slot-map refreshes, loading, and the tunnel thread that carries each machine's traffic.

The layout is the slice of `docs/performance.md`. Latencies are milliseconds, as the median of the per-second p99.

## The connection count

Reconnections and refreshes are not the cause: the slowdown lasts for as long as the zone is evacuated, while no connection is opened and no request is redirected. It is the packet rate.
At 90,000 requests per second, each of 10,800 connections is idle for 120 ms, which exceeds Linux's 40 ms for a delayed acknowledgement. So each reply costs a separate acknowledgement, and a generator sends 30,000
packets for 15,000 requests. On 3,600 connections it sends 15,000 to 19,000. A survivor then passes 90,000 packets a second through one tunnel thread, of which replication and fetches are under a quarter.

Two probes separate the server from the path. One sends UDP datagrams from a generator to an echo process on the survivors. The other sends `PING` over loopback on each survivor. In a silent zone on 10,800 connections:

| Second | -3 | 5 | 10 | 29 | 30 | 33 | 38 | 43 | 44 | 58 | 64 | 70 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Loading, MB/s | 0 | 1 | 64 | 1 | 1 | 32 | 32 | paced | paced | 64 | 32 | 32 |
| Other slots' read p99 | 13 | 19 | 45 | 66 | 19 | 41 | 81 | 50 | 59 | 74 | 71 | 17 |
| UDP echo p99 | 13 | 16 | 26 | 36 | 15 | 49 | 88 | 44 | 53 | 88 | 73 | 11 |
| Loopback `PING` p99 | 2 | 3 | 5 | 3 | 2 | 2 | 2 | 3 | 2 | 3 | 2 | 2 |

A read takes about as long as a datagram that never meets the server, spikes included, and spikes occur without loading. The event loops answer within 5 ms throughout.

**Wrong guess.** The first echo probe ran on an idle controller machine. It stayed at 20 ms while reads took 50, which pointed at the server. The tunnel evidently queues by peer, so the probe must share a generator's queue.

## What loading adds

One slow-zone run of 106 s on 10,800 connections, with the load rate switched by hand and the pacer's old fixed steps:

| Phase | Loading, MB/s | Write p99 | Other zones' write p99 | Their read p99 | Tunnel, cores |
|---|---|---|---|---|---|
| Healthy | 0 | 30 | 28 | 18 | 0.69 |
| Evacuated, paced | 62 | 74 | 60 | 46 | 0.90 |
| Loading off, slots cold | 1 | 48 | 40 | 26 | 0.86 |
| Not paced | 109 | 85 | 77 | 60 | 0.89 |
| All resident, WAL writes 4 ms apart | 0 | 41 | 41 | 24 | 0.82 |

So two survivors per zone with 1.5 times their load are already 1.3 to 1.5 times slower, with nothing cold and nothing loading. The target of 1.25 times is below this test bed's floor. Loading then nearly doubled the read tail, although the mean
commit rose by only a quarter. That led to two changes of the pacer (`cold-load-scheduler.md`), and to a run that interleaved them in blocks of 8 s, on other machines with almost no steal:

| Rule | Loading, MB/s | Other zones' read p99 in three blocks | UDP echo p99 |
|---|---|---|---|
| Healthy | 0 | 12 | 10 |
| Paced | 56 to 72 | 69, 79, 15 | 76, 82, 15 |
| With a ceiling on the commit latency | 35 | 30, 61, 28 | 24, 79, 17 |
| Fixed | 16 | 80, 32, 18 | 105, 22, 17 |

The rule does not matter here. The tail falls with time, as fewer fetches leave the tunnel some room. So the first run overstated what loading adds, and the ceiling was dropped.

## Capped disks

The cap applies to reads and to writes separately: a disk did 3,000 reads beside 1,650 writes a second, and its mean WAL write stayed at 0.5 ms. So here fetches do not delay commits, as we had assumed. They would on
a volume with one bucket, which `storage-disk-scheduler.md` now handles.

The lost zone's slots cannot recover at once. Four fifths of them lie on two replica sets, so two disks of 3,000 reads a second face a demand of 10,000. Refused requests are retried until their
timeout, which nearly doubles a survivor's requests. In one run before any change, other slots had 10,950 failures, all in the first 12 s, while one survivor lost 2.1 to 3.0 of its 8 cores to steal. They ended when its steal fell to 1.5.
WAL writes were spaced 4 ms apart in the same second, so the two causes were not separated.

A later run, after the changes, met a documented exception. One storage node was still copying after the preload, and had become a witness for 603 slots when another zone was silent 30 s before. The second silent zone held their partner, so those slots
could not be claimed until their snapshots had arrived, which took from 17 s to over 60 s. The obligation outlasts the first fault by the whole catch-up. Other slots had 90 failures in that run. Later runs waited for every catch-up.

## Results

Times are seconds after the fault, in three runs each, without LTO. Silent faults lasted 8 s and crashes 5 s. No run of this table had collateral, a `TRYAGAIN` or a failure on other slots. The crash rows merge five of the six generators, because one report was lost.

| Fault | Leader elected | Slots assigned | First claim | Last slot served | First answer | Recovery |
|---|---|---|---|---|---|---|
| Crash | | 0.14, 0.11, 0.17 | 0.24, 0.20, 0.28 | 0.33, 0.29, 0.38 | 0.48, 0.49, 0.56 | 0.40, 0.40, 0.45 |
| Silent machine | | 0.14, 0.13, 0.13 | 0.24, 0.21, 0.24 | 0.31, 0.30, 0.31 | 0.50, 0.50, 0.48 | 0.40, 0.40, 0.45 |
| Silent zone with the leader | 0.23, 0.25, 0.23 | 0.24, 0.26, 0.24 | 0.32, 0.34, 0.32 | 0.44, 0.42, 0.44 | 0.53, 0.58, 0.53 | 0.50, 0.60, 0.50 |

These crashes were detected no sooner than silence. In an earlier one the slots were assigned at once, and the claim then waited 0.2 s for the lease (recovery 0.35).
With a build half an hour older, three silent machines took 0.45 each (one with 0.05 of collateral), and three zones 0.55, 0.55 and 0.60 (one with 0.10, while replicas were catching up).

**Capped disks.** The zone was silent for 70, 20 and 20 s. No request for another slot failed. Collateral was 0.65, 1.95 and 0.25 s; the first second is the worst, with a read p99 of 106 to 209 ms, presumably before refusals begin.
The lost zone's slots did not recover: their failures fell from 23,000 to 2,000 a second in 70 s. Six disks were at their cap throughout, and the survivors loaded at 40 to 70 MB/s, as their pacers allowed.

**One zone 40 ms slower**, for 12 s (once 20). The zone was marked as degraded 1.0 to 1.1 s after the onset, and its last slot had moved by 1.9 to 2.0 s. Latencies are healthy; then evacuated.

| Connections, loss | Recovery | Collateral | Failures: own, other | Write p99 | Other zones' write p99 | Their read p99 | UDP echo p99 |
|---|---|---|---|---|---|---|---|
| 10,800 | 3.65 | 2.05 | 6, 0 | 27; 73 | 18; 67 | 11; 50 | 11; 43 |
| | 2.40 | 0.85 | 0, 0 | 19; 82 | 19; 72 | 13; 58 | 11; 58 |
| | 5.00 | 2.60 | 15, 2 | 26; 115 | 27; 104 | 15; 92 | 13; 83 |
| 10,800, 1% | 2.45 | 1.05 | 4, 0 | 33; 54 | 50; 39 | 32; 30 | 25; 37 |
| | 3.60 | 1.40 | 0, 0 | 87; 104 | 94; 91 | 59; 81 | 59; 48 |
| | 4.50 | 2.00 | 53, 0 | 27; 118 | 28; 100 | 16; 85 | 14; 58 |
| 3,600 | 0.65 | 0 | 0, 0 | 22; 52 | 22; 38 | 13; 21 | 11; 20 |
| | 0.85 | 0 | 0, 0 | 28; 73 | 28; 51 | 17; 34 | 16; 29 |
| | 0.75 | 0 | 0, 0 | 22; 38 | 17; 27 | 13; 15 | 11; 14 |
| 3,600, 1% | 0.70 | 0 | 0, 0 | 24; 45 | 24; 38 | 15; 21 | 13; 19 |
| | 0.80 | 0 | 0, 0 | 25; 50 | 24; 38 | 17; 22 | 16; 23 |
| | 4.25 | 2.85 | 14, 0 | 22; 120 | 23; 107 | 14; 88 | 12; 28 |

The first two runs with loss were already disturbed before the fault. In the last one a survivor lost 1.3 cores to steal, and its reads were much slower than the echo, which was not explained. One more run began late and was discarded.

At half the request rate on 3,600 connections, where the tunnel has room, one run had no late window and no failure. Write p99 was 55 to 74 ms for three seconds and then 21. Other zones' write p99 went from 18 to 20, and their read p99
stayed at 12. That run's fault began 4.5 s early, so it has no healthy period; the first figures for the other zones are from before the evacuation.

**Return after a 15 s partition.** The last slot was served 4.4, 5.1 and 12.5 s after the heal. The two late ranges had replicas that were scanning at 100 MB/s for the interim owners. The returning node's log reads are in the planned class, so they presumably got only its floor of 8 MB/s,
behind scans that the return makes unnecessary. With those reads in the recovery class ("Read a handoff's log in the recovery class"), the same two nodes took 2.9, 4.7 and 2.9 s, and status showed all slots resident by 3.7, 5.5 and 3.3 s.
In the run of 4.4 s the controller began the handoff that late, against 2.5 s otherwise; the cause was not found. One of the six partitions failed 612 requests for other slots in its first second, with a normal echo and normal commits, which was not explained either.
