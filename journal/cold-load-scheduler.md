# Loading that nothing waits for

**Problem.** Loading had floors of 100 and 700 MB/s on links that carry 150, because commands were refused until it finished. On separate
machines it took commits from 3 to 7 ms to 15 to 45, and a lost zone failed other slots' requests for 20 s (`recovery-time.md`). Priority
was approximated by nice values, starvation detectors and four semaphores.

Figures from separate machines are for the slice of `docs/performance.md`, one run each, with 5 to 30% steal.

## Jobs

Every load starts with a listing, which gives each slot's size and large keys without reading the disk. Scans are then planned in pieces of
32 MB. The old loader interrupted a scan at 8 MB to split it, which a followed table cannot use, because a snapshot's LSN comes at its end.

A load starts if fewer than six of its own or a higher priority are running, so it never waits for a lower one.

**Wrong guess: recovery before planned work.** The first order was that of the classes: everything of claimed slots, then handoffs, then
successors. In an evacuation, the target was soon scanning the slots that had moved, and the board that the last 86 slots waited for got no
grant for the remaining 23 s of the fault. All large keys now precede all scans, because only they cannot be served cold.

## Rate or window

| Option | Verdict |
|---|---|
| One window of responses for the node (the old design) | A stalled stream keeps its permits, so they had to expire. Its least size, one response per stream, is 5 ms of queue on these links |
| A queue of waiting streams by priority | Needs wakers and cancellation in what should be a plain state machine |
| **One rate, and each priority may run one response further ahead of it** | A busy priority excludes the lower ones, and a stalled one excludes none, with no list of waiters |

The rate grows by half every 100 ms, and shrinks by 30% if the mean commit or fetch latency, or a lease round trip, is above its base by some margin.
It settles where half of the samples are at that margin, so the margin is the cost to commands.

| Rule | Case | Loading, MB/s | Mean commit, ms |
|---|---|---|---|
| Healthy | | 0 | 3.3 to 4.6 |
| 1.5 times the base | Silent zone | 89 | 6.9 |
| The same | Slow zone | 49 | 13 |
| 1.15 times the base | Slow zone | 48 | 6.9 |

The two slow-zone runs had 0.9 and 0.4 cores of steal per compute machine, so they do not show what the margin gains.

**The base.** A survivor has 1.5 times its load, so its latency without loading is not the healthy one. Keeping the healthy base would hold loading at its
floor for 6 minutes. The base is therefore learned whenever the rate is at the floor. That failed once: a machine lost two cores to steal for 5 s,
learned a base of 17 ms, and then loaded at 137 MB/s with commits at 14. Loading now drops to the floor for 0.3 s in every 3 and measures again, as BBR does.
On a modelled link that costs 6 points of utilization: 77% and 73% of 200 and 1,200 MB/s, against 83% and 79%.

## Threads

Loaders run at normal priority, at most four by default, and yield after each response. The pacer slows them if they delay commits. The starvation
detector, the second pool and the moves between them are gone. This was not measured by itself.

## A table that counted twice

After a 15 s partition, 409 of 2,731 returned slots were cold, and their claim took 260 ms. We suspected the retained WAL, and then a stale connection. In fact
the served tables' size was sampled once a second, while a retained table counted at once: for a moment the node seemed to hold 23 GB, and dropped the excess.
With a fresh sample, all slots were back and resident 3.6 s after the heal, and the claims took 23 to 33 ms.

## Proportional steps

The rate rose by half or fell by 30% every 100 ms, so it overshot the link several times a second. Each step is now the tolerated latency over the measured one, to the power 1.5, within the same bounds.
On the modelled link that raised utilization from 77% and 73% to 81% and 76%. On separate machines it made **no measurable difference**: in alternating takeovers of a 2 GB log tail, the old steps took 24.3 and 23.7 s,
and the new ones over 25 and 22.9 s, with other slots' read p99 at 1.1 and 1.3 times healthy against 1.2 and 1.0. Noise in the samples sets the rate there, whatever the steps. A power of 1 ramped up too slowly for the model's test.

**A ceiling relative to the healthy latency** was tried as an uncommitted patch: loading also slowed whenever commits exceeded 1.75 times their latency before the load began. It held two of four survivors of a slow zone at 16 to 22 MB/s, and gained
nothing, nor did a fixed 16 MB/s (`recovery-test-bed.md`). It would have made loading take 6 minutes.

## The 2 GB log tail

Three compute nodes of 8 cores and three storage nodes serve 20,000 operations per second. Slot 0 has 15M distinct keys in its log and no checkpoint. Its owner is killed, and the claimant never held it. 50 values were compared before and after, and were equal.

| Run | Assigned, s | Serving, s | Resident, s | Loading, MB/s | Other slots' read p99, ms: healthy; loading |
|---|---|---|---|---|---|
| 1 | 0.03 | 0.24 | about 28 (1.89 of 2.12 GB at 25) | 76 | 11; 13 |
| 2 | 0.03 | 0.27 | 22.9 | 93 | 11; 11 |
| 3 | 0.03 | 0.24 | 27.4 | 77 | 8; 9 |

Beside the same load, one plain stream got 181 and 192 MB/s, and three got 402. So loading has 42% of one stream, against a target of 80%. The limit is the pacer, on purpose: the other target is a read p99 within 1.25 times healthy.
With the rate set by hand for 3 s at a time, in two runs on other machines, where one stream got 60 MB/s and three got 273:

| Loading, MB/s | 0 | 41 | 81 | 135 | 190 (not paced) |
|---|---|---|---|---|---|
| The claimant's mean commit, ms | 3.4, 4.0 | 3.6, 4.4 | 3.1, 4.8 | 4.3, 5.5 | 6.0, 6.9 |
| Other slots' read p99, ms | 8, 10 | 9, 10 | 8, 13 | 9, 14 | 11, 17 |

Not paced, the tail was resident in 11.2 s at 1.4 times the healthy read p99. Plain streams cost the same: three raised the cluster's write p99 from 11 to 19 ms, and on the slower machines they got the receiver evacuated as slow.
The two targets thus exclude each other on this network. Latency has priority, since the slot serves every key from 0.3 s on.
