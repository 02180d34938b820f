# Recovery at peak load is slower with confirmed reads

Found by a benchmark comparison with 1394475 (model-run). Not fixed. Confirmed reads explain part of it.

```sh
tercet-bench compare --systems tercet --players 300000 --leaderboard-members 300000 --rate 150000 \
  --zone-round-trip 1ms --threads 6 --warmup 2s --duration 12s --fault pause:zone-a@2s
```

Recovery rose from 0.35 to 0.80 s, and the other slots' read p99 from 5.9 to 42 ms. With `kill:compute-0@2s`, failed requests rose from 600 to 2,658.

**That change alone.** Three alternating runs of the same command on an idle machine, at d2a060e and at its parent:

| Commit | Pause: recovery, s | Pause: failed requests | Kill: failed requests |
|---|---|---|---|
| 3fa1310 | 0.35, 0.35, 0.35 | 5,140, 3,857, 5,033 | 441, 463, 732 |
| d2a060e | 0.35, 0.35, 0.70 | 4,456, 4,809, 11,333 | 1,032, 1,692, 950 |

Recovery from the kill took 0.30 s in every run. The rest of the difference may come from later commits, or from noise.

**Lower rates.** These runs shared a busy machine. At 15,000 requests per second, recovery from the pause took 0.35 and 0.45 s both before
[confirmed reads](storage-differing-replica.md) (3fa1310) and after them (1f7861a). At 30,000, with one development build and two runs each:

| Confirmation | Pause: recovery, s | Kill: failed requests | Kill: first answer, s |
|---|---|---|---|
| On | 0.40, 1.40 (with a lagging generator) | 88, 100 | 0.32, 0.36 |
| Off | 0.35, 0.35 | 75, 87 | 0.27, 0.28 |

From 60,000 on, most runs were late before the fault, with or without confirmation, so they could not separate fetches, scans and other changes.

**Unsupported guess.** Fetches might await the paused replica until it is recorded as down. But a trace of retries showed no confirmed fetch of this workload
reaching 50 ms, at 30,000 to 150,000 per second. A kill with 2,913 failures had no such wait in a fetch or a scan. The likelier cause is
the second read's work: a load takes 3.7 times the storage CPU, and this benchmark runs all nodes on the same cores.

**Waits that were found.** They remain, because a change to hedging could not be measured at saturation.

- In each pause, 4 to 16 scans waited 50 to 100 ms before they changed peers. In two of three overloaded pauses, one recovery scan waited 1 s for its last candidate.
- With `--cold`, 95 fetches had one answer and waited 50 to 100 ms before they asked the third replica. Confirmations share the hedge budget.
