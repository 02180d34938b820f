# What the bug fixes of cluster version 7 cost

No answer was wrong in any run, and every fault was recovered from within 0.4 s. At 150,000 operations per second, the fixes add 12 µs of CPU time to an operation (18%), of which 9 are in the storage nodes.
They add 0.25 ms to read p99 and 0.6 ms to write p99. A later profile found [the comparisons of flushed sections](shared-comparisons.md).

## Method

Model-run, on virtual machines with 32 AMD EPYC vCPUs that ran nothing else. Each commit was built with `cargo build --release -p tercet -p tercet-bench`, and ran its own benchmark.
The commits alternated three times, the older one first. Each case had a fresh cluster. The two series ran on different machines.

| Commit | Content |
|---|---|
| bbda1998 | The previous release |
| f55c81a2 | Its child, which adds [busy polling](busy-polling.md) and other speed-ups. It precedes cluster version 7 |
| 70e119eb | The fixes |

```sh
compare() { target/release/tercet-bench compare --systems tercet --json report.json "$@"; }
GAME="--players 200000 --leaderboard-members 200000"
ZONES="$GAME --rate 150000 --zone-round-trip 1ms --threads 6 --pin-threads"
SHORT="--warmup 2s --duration 4s"
WRITES="$SHORT --pipeline 16 --keys 200000 --value-size 100"
compare $ZONES --warmup 6s --duration 5s --fault kill:compute-0@1s    # crash
compare $ZONES --warmup 6s --duration 5s --fault pause:compute-0@1s   # pause
compare $ZONES --warmup 6s --duration 5s --fault pause:zone-a@1s      # silent zone
compare $ZONES --warmup 22s --duration 8s                             # healthy
compare $ZONES $SHORT --env TERCET_READ_MODE=quorum                   # quorum reads
compare $WRITES --command 'SET key:<key> <random> => OK'              # SET with digests
compare $WRITES --command '9999 SET key:<key> <random> => OK' --command '1 EVALSHA "return 1" 1 key:<key>'   # SET without digests
compare $GAME $SHORT --pipeline 16                                    # game at depth 16
```

Whether the benchmark's writes get a [digest](repeated-writes.md) depends on its handshake. This is from reading `fingerprint.rs`, and no counter confirmed it.
Without scripts, a connection starts with `PING`, counts as Redisson, and gets digests. With scripts, as in `game`, it starts with `SCRIPT LOAD`, stays unnamed, and gets none.
**So the `game` figures include neither the cost of digests nor the refusals of writes in doubt.** bbda1998 has no digests in either case.

Each cell lists the three runs in order. Latency is in ms, and CPU time in µs per operation over all servers.

## Against the previous release

No request failed on an unaffected slot, and no run had collateral or a late window before its fault.

| Fault | Commit | Recovery, s | First answer, s | Failed | Read p99 | Write p99 | CPU | Steal, % |
|---|---|---|---|---|---|---|---|---|
| Crash | bbda1998 | 0.30, 0.30, 0.30 | 0.49, 0.43, 0.34 | 868, 435, 386 | 101, 2.4, 1.6 | 106, 6.3, 4.3 | 72, 68, 65 | 1.0, 0.1, 0 |
| | 70e119eb | 0.25, 0.30, 0.25 | 0.26, 0.41, 0.25 | 70, 413, 72 | 3.0, 3.1, 2.2 | 6.1, 6.3, 5.6 | 85, 85, 80 | 0.7, 0.2, 0 |
| Pause | bbda1998 | 0.30, 0.30, 0.30 | 0.41, 0.37, 0.37 | 1240, 1051, 883 | 3.1, 3.1, 2.7 | 7.7, 112, 98 | 74, 72, 64 | 2.8, 0.4, 0 |
| | 70e119eb | 0.35, 0.30, 0.30 | 0.45, 0.44, 0.41 | 1637, 515, 924 | 4.4, 3.1, 182 | 140, 9.1, 176 | 86, 82, 77 | 0.1, 0, 0 |
| Silent zone | bbda1998 | 0.30, 0.30, 0.30 | 0.42, 0.42, 0.43 | 2328, 2597, 2086 | 201, 215, 201 | 215, 220, 209 | 68, 65, 63 | 1.0, 0.1, 0 |
| | 70e119eb | 0.40, 0.30, 0.40 | 0.46, 0.47, 0.43 | 5518, 2461, 3704 | 246, 227, 229 | 251, 237, 237 | 81, 78, 75 | 0.1, 0, 0 |

A silent zone took 0.1 s longer in two of three runs, which is two of the benchmark's windows. No request failed in the runs without a fault.

| Case | Commit | Read p50 | Read p99 | Write p50 | Write p99 | CPU | Steal, % |
|---|---|---|---|---|---|---|---|
| Healthy | bbda1998 | 0.42, 0.38, 0.36 | 1.05, 0.77, 0.67 | 2.26, 2.14, 2.08 | 3.39, 2.96, 2.83 | 67.5, 61.7, 60.3 | 0.8, 0, 0 |
| | 70e119eb | 0.33, 0.30, 0.29 | 1.09, 0.96, 0.85 | 2.10, 2.05, 2.00 | 3.38, 3.44, 3.25 | 80.2, 75.1, 73.9 | 0.1, 0, 0 |
| Quorum reads | bbda1998 | 1.48, 1.43, 1.42 | 2.43, 2.13, 2.19 | 2.70, 2.37, 2.40 | 4.64, 4.10, 4.32 | 69.1, 68.1, 62.7 | 0.7, 0, 0.1 |
| | 70e119eb | 1.38, 1.33, 1.33 | 2.14, 1.97, 2.02 | 2.34, 2.30, 2.18 | 4.08, 3.92, 3.76 | 78.3, 69.5, 66.5 | 0.1, 0, 0 |

The quorum runs show less added CPU time. They differ in both the read mode and the warm-up, so they do not tell which of the two matters.

| Saturated | Commit | Thousand operations per second | Write p50 | Write p99 | CPU | Steal, % |
|---|---|---|---|---|---|---|
| SET with digests | bbda1998 | 1709, 1756, 1830 | 8.9, 8.6, 8.2 | 28, 25, 26 | 9.37, 9.15, 8.74 | 0.1, 0, 0 |
| | 70e119eb | 1638, 1721, 1737 | 8.7, 8.6, 8.3 | 30, 29, 29 | 9.94, 9.55, 9.46 | 0.1, 0, 0 |
| SET without digests | bbda1998 | 1705, 1769, 1861 | 8.9, 8.1, 8.0 | 26, 32, 25 | 9.41, 9.20, 8.63 | 0.1, 0, 0 |
| | 70e119eb | 1677, 1826, 1736 | 7.4, 8.2, 8.4 | 43, 27, 27 | 9.68, 9.00, 9.43 | 0.1, 0, 0.1 |
| `game` at depth 16 | bbda1998 | 1770, 1485, 1631 | 6.1, 2.9, 3.0 | 36, 50, 47 | 8.59, 9.97, 9.36 | 0.2, 0.1, 0 |
| | 70e119eb | 1500, 1884, 1757 | 2.8, 4.3, 3.9 | 54, 51, 45 | 9.97, 8.25, 8.63 | 0.1, 0, 0 |

With digests, SET takes 4% more CPU time than in the previous release, and the ranges do not overlap. The differences in throughput are within the variation between runs.

## The fixes without the speed-ups

The first series includes the speed-ups, so the healthy case ran again from f55c81a2. No request failed. The other cases were not repeated.

| Figure | f55c81a2 | 70e119eb |
|---|---|---|
| Read p50 | 0.32, 0.32, 0.34 | 0.33, 0.35, 0.33 |
| Read p99 | 0.81, 0.74, 0.81 | 1.06, 1.18, 0.94 |
| Write p50 | 2.14, 2.10, 2.16 | 2.16, 2.19, 2.11 |
| Write p99 | 3.02, 2.94, 3.10 | 3.60, 3.66, 3.30 |
| CPU, all servers | 66.0, 66.3, 68.7 | 78.1, 82.3, 77.9 |
| CPU, compute nodes | 44.4, 44.8, 46.8 | 46.8, 51.5, 47.9 |
| CPU, storage nodes | 21.4, 21.3, 21.6 | 31.2, 30.7, 29.8 |
| Steal, % | 0.1, 0, 0.1 | 0.1, 0.2, 0.1 |

The storage nodes use 1.4 cores more in all, although this workload sends them no digests. An earlier attempt at this series ended in a build timeout, before any run.
