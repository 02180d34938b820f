# Recovery at peak load is slower with confirmed reads (open)

Found by a benchmark comparison with 1394475 (model-run). Recovery rose from 0.35 to 0.80 s, and the other slots' read p99 from 5.9 to 42 ms.

```sh
tercet-bench compare --systems tercet --players 300000 --leaderboard-members 300000 --rate 150000 \
  --zone-round-trip 1ms --threads 6 --pin-threads --warmup 2s --duration 4s --fault pause:zone-a@1s
```

**Cause.** [Confirmed reads](storage-differing-replica.md), and no other change. These are medians of six alternating runs of one build on 32 idle cores. The last two columns cover the half second after the slots are assigned.

| Confirmed | Recovery, s | Other slots' read p99, ms | Mean fetch, ms | CPU-seconds of scans |
|---|---|---|---|---|
| Nothing | 0.35 | 23 | 1.1 | 0.4 |
| Fetches | 0.63 | 52 | 2.7 | 0.4 |
| Scans | 0.65 | 58 | 1.7 | 1.5 |
| Both | 0.90 | 78 | 3.8 | 1.6 |

About 23,000 fetches fall in that time. Each now crosses zones and holds one of the benchmark's 1,000 connections meanwhile, so the backlog drains more slowly. The digests of scans double the time for which the lease and append threads wait
for a core, since all nodes share one machine.

**A crash.** The reported rise from 600 to 2,658 failed requests with `kill:compute-0` did not repeat: six runs gave 885 with confirmation and 576 without. Of 15 other runs, the three with over 2,000 had 13 to 25% steal, and one of them had no confirmation.

**Wrong guesses.** Fetches do not await the paused replica: none reached 50 ms. In each pause 2 to 16 scans wait 50 ms for it before they change peers.
With `--cold`, some fetches do wait 50 to 100 ms, because confirmations share the hedge budget.

**Failed attempt.** Scans yielded the core after each response, and sent digests in half as many. Ten alternating runs gave 0.65 s with and without that.
