# Evacuating a slow zone

**Problem.** With one zone 40 ms away, write p99 must be under 4 ms within 3 s. Detection alone took 2 to 3 s,
and the evacuation then caused `TRYAGAIN` and timeouts.

## Detection

A node sent its last round trip every 500 ms, and the leader required three slow reports. A leader in the slow
zone stepped down after 0.8 s, and its successor started again.

The node now keeps eight samples, 100 ms apart, and reports their minimum at once when it changes. The leader adds
250 ms. A slowdown must still last 1.1 s, but in eleven consecutive samples instead of three, so noise is less
likely to pass. Detection took 1.19 to 1.27 s in five runs. An earlier build took 1.53 s when leadership moved late.

A first version also used the minimum for the other zones, which set the threshold. An existing test failed: when
all zones became slow one after another, the later ones looked fast for 0.8 s. The threshold uses their latest sample.

## What to load first

The design preloaded only large keys and served the rest on demand (last in 32ca9ab). That sends a third of the
traffic to slots with no resident key, and each fetch holds a connection that the target's own slots need.

18 cores, six compute nodes of one event loop, 60,000 ops/s, 1M players, 1 ms between zones, alternating runs:

| | On demand (about 32ca9ab) | Scan for up to 1 s first (668b599) |
|---|---|---|
| Timeouts | 2,404, 2,364, 14,429 | 0, 0, 0 |
| Other slots' read p99, worst second | 252, 254, 256 ms | 12, 5.4, 3.1 ms |
| Other slots' write p99, worst second | 253, 255, 256 ms | 22, 35, 12 ms |

The second version also has the parallel large keys below, and a faster bulk build. The limit is now 1.5 s: on the
reference cluster with pinned threads, the scans did not finish in 1 s, and the 499 timeouts of that run came
just after the rest was handed off. The effect of that increase was not measured by itself.

## Large keys

A board of 5M members loaded in one stream, and held back the 255 other slots of its batch. Storage now lists the
large keys first, and their slots form a batch of their own.

| One run each | Board moved, after the onset |
|---|---|
| One stream | not within 5 s |
| Eight member ranges | 2.6 s |

The ranges are read at different LSNs, because the old owner still writes. Asking storage for one exact LSN would
fail after each flush. Instead the log is replayed from the least LSN: member updates are idempotent, and a list,
whose updates are not, is one range with one LSN.

The last `ReadLog` of a handoff took 40 ms for a few slots, when its third try went to the slow zone. A replica that
is merely behind is now asked again.

## On the reference cluster

Idle 32-core machine, 300,000 ops/s, 6,000 connections, two boards in the slow zone, 5efcbd9, one run each:

| | Boards loaded | Whole-cluster write p99 in seconds 1 to 5 | Timeouts |
|---|---|---|---|
| 40 ms, `--pin-threads` | 3.3 and 3.8 s | 44, 44, 140, 45, 3.6 ms | 499 |
| 40 ms and 1% loss, not pinned | 2.5 and 2.6 s | 81, 200, 220, 9.1, 5.2 ms | 1,584 |

Neither had `TRYAGAIN`. At 60,000 ops/s, write p99 was 1.6 ms from the fourth second, with and without loss, and
stayed under 2.9 ms during the return.

## Limits

- **Spare cores.** Pinning leaves 7 cores for storage and all bulk work. A board's build took 1.0 s there, and 0.3 s
  with all cores.
- **Connection pools.** A node in the slow zone has 10,000 writes/s for 42 ms each, or 420 in flight. With 167
  connections per node, requests time out inside the generator after 0.4 s, before any safe detection.
- **Loss.** A retransmission timeout of 200 ms on the slow link nearly equals the client's timeout of 250 ms.
- **Other slots.** Their write p99 rose from 2.6 to 3.2 ms at the onset, and to 15 ms while the targets loaded.
  The benchmark's proxy carries the scans too.
