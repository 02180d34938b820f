# Successors read new hot keys in bursts (open)

- **Found by:** the main benchmark.
- **Symptom:** in the first 45 s, write p99 rose to 4 or 5 ms every 5 s. The comparisons that start after 30 s were suspected, but it was gone with `--hot-set-percent 14`.
- **Cause:** all successors read the keys of each new list at once, on six streams each.
- **Attempt (eb5d21ad):** a successor that lacks under a fifth of its keys uses one stream, for up to half of the interval between two listings.
- **Its test:** `successor_uses_one_stream_unless_it_is_cold_or_falls_behind`.
- **Cost:** a new key can reach the successor up to 2 s later.

The gain is uncertain. Of three alternating runs, only one on each side had under 25% steal. Write p99 was 4.89 ms before and 3.66 after, and read p99 1.55 and 0.97, at 0.9 and 0.1% steal.
Recovery from a crash took 0.30 s in both runs with under 2% steal, on each side.
- **Reverted.** With it, seed 408 of the simulator failed the liveness check: a successor kept reading a slot's list, and never loaded its keys. Whether the change caused that or only exposed it is not known. 430cb788 shows it.

With the change, three quiet runs of 430cb788 had a write p99 of 3.54, 3.30 and 3.39 ms, a read p99 of 0.87, 0.75 and 0.84, and 74, 70 and 70 µs per operation. bbda1998 alternated with them, at 2.96, 2.80 and 2.99; 0.73, 0.68 and 0.72; and 63, 62 and 63.
