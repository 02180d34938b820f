# Leaving a slow zone when the other two agree

**Problem.** With 40 ms added to one zone, recovery took 1.85 s: 1.16 s until the zone was marked as degraded, and then six steps of 256 slots for each target.
The targets are 0.5 s, and a write p99 of 5 ms over 20 s that include the onset.

## Changes

1. **Agreement replaces waiting.** The other zones' nodes renew leases with the slow zone's replicas, so they measure the same links. Each node now samples every 50 ms, and
   reports the minimum of three samples for each zone at once when it changes. Such a report starts a round of the planner.
2. **All slots move at once.** The steps and their timer are deleted.
3. **A ready successor skips the preload.** The leader commits `HandoffReady` together with `StartHandoff`. With the leader in the slow zone, the first step's preload and its commit had taken 128 ms (one run on a busy machine).

| Build | Last slot served, ms | Method |
|---|---|---|
| Before | 1,173 to 1,258 | Simulator, one slot, eight seeds |
| Change 1 | 236 to 282; with 1% loss, 237 to 649 | The same. Each lost packet costs 200 ms there |
| Change 1 | 1,143 and 1,512 | Real processes at 3,000 operations per second on a busy machine, two runs |
| All three | 327 to 366 | Real processes, as below |

Changes 2 and 3 were not measured separately.

## Results

An idle 32-core machine, default read mode, three alternating runs. Steal was at most 3%, and no answer was wrong.

```sh
tercet-bench compare --systems tercet --players 500000 --leaderboard-members 500000 --rate 100000 --connections 3000 \
  --threads 6 --zone-round-trip 1ms --wait-for-successors --duration 20s --fault delay:zone-a@1s   # or lossy-delay
```

| | 40fbccf1 | da820790 | da820790, 1% loss |
|---|---|---|---|
| Zone marked as degraded, ms | 1,161, 1,198, 1,106 | 194, 255, 213 | 234, 248, 220 |
| Last slot served, ms | 1,834, 1,880, 1,751 | 327, 366, 331 | 404, 388, 338 |
| Recovery, s | 1.90, 1.85, 1.80 | 0.25, 0.15, 0.15 | 0.45, 0.35, 0.30 |
| Collateral, s | 0.05, 0, 0.10 | 0, 0, 0 | 0, 0, 0 |
| Failed requests | 28,117, 26,484, 10,900 | 0, 0, 0 | 51, 0, 0 |
| Write p99, ms | 287, 285, 255 | 19, 15, 18 | 30, 18, 18 |
| The other slots' write p99, ms | 10, 11, 10 | 11, 9.7, 11 | 12, 7.7, 9.3 |

The later build also confirms reads within their zone, which accounts for some of the difference in failures and latency.

**The write p99 misses its target.** The other slots' p99 is twice the target in both builds, for a cause that was not isolated; threads were not pinned. The onset
itself delays about 0.6% of all writes (a third of them, for 0.35 of 20 s), which leaves 0.4% for every other delay.

## With pinned threads

The same command with `--threads 4 --pin-threads`, on d2df736e and a quiet machine with at most 0.7% steal. Evacuation was not changed for these runs.

| | 40 ms | 40 ms and 1% loss |
|---|---|---|
| Last slot served, s | 0.37, 0.34, 0.35 | 0.39, 0.45, 0.41 |
| Recovery, s | 0.15, 0.15, 0.15 | 0.35, 0.45, 0.40 |
| Failed requests | 0, 0, 0 | 0, 222, 165 |
| Write p99, ms | 6.8, 5.8, 6.6 | 9.2, 7.6, 5.3 |
| Write p99 in the other 19 seconds, ms | 3.0 to 7.6 | 3.1 to 6.2 |
| Their p99.9, ms | 4.3 to 12.4 | 4.2 to 9.2 |

So most of the earlier 18 ms was scheduling delay. **The target is still missed.** The onset delays 0.6 to 0.75% of the writes, so the p99 of the whole run is about the p99.7 of the rest, which lies between the last two rows.
A p99 of 5 ms would need an onset of about 0.25 s or less. Two slow samples in place of three would save 50 ms, but one late answer can appear in two samples. Sampling twice as often would save about 60 ms, and double the renewals.
Neither suffices alone, and neither was built.

## The slow steps that remain

| Step | ms | Why it stays |
|---|---|---|
| Three slow samples, and the report | 195 to 255 | One late answer can appear in two samples |
| One commit, and its delivery to the owner | 25; 45 with the leader in the slow zone | It assigns the epoch |
| The owner's last commits and confirmations, concurrently | 44 | A fence before them would give those writes an unknown outcome |
| The `Released` notice | 22 | Without it the claim waits for the lease |
| The claim | 15 to 20 | It needs only the two fast replicas |
| The `Serving` notice, before `MOVED` | 20 | An earlier redirect would park commands at the target ([handoff-notices.md](handoff-notices.md)) |

## Costs and failures

- A delay of a whole zone that lasts over about 0.2 s now moves its slots, for at least 10 s. In the simulator, 400 delays of 50 ms, 400 partitions of 100 ms, and 40 minutes of random 100 ms pauses with 1% loss evacuated nothing.
  The last was not repeated on real processes.
- The first version reused `zone_round_trips` for the minima. The threshold then lagged when all zones became slow, and an existing test failed, as it had in [handoff-evacuation.md](handoff-evacuation.md).
- The one-second rule could not be deleted. It covers single nodes, clusters with compute nodes in only two zones, and unfinished upgrades.
- A successor counts as ready until it has listed a new large key. An evacuation in that interval serves the key cold, as a takeover would.
