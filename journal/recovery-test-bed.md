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
