# A gap of 7.58 s in `tercet-chaos soak --seed 16608 --no-disk-faults`

- **Found by:** a random fault run (model-run), whose logs were not kept because it passed. Five repetitions had gaps of 2.7 to 3.8 s.
- **Probable cause:** the schedule pauses zone a, and 0.98 s later a compute node of zone b. Earlier partitions had raised the silence timeouts to 1.5 s.
  If the second node falls silent before the zone's slots are assigned, the silence spans zones, and all owners keep their slots for 5 s
  ([detection-timeouts.md](../detection-timeouts.md#partitions)). Normally the zone is replaced first.
- **Evidence:** `tercet-chaos run 'partition:zone-a@0s+800ms; pause:zone-a@2s pause:compute-1@2985ms'` assigned the zone's slots after 6.2 s, and served them 0.05 s later.
  The measured gap adds the time until a client next writes to the slot. That the original run took this path is an inference.
- **Decision:** no change. Both rules are documented, and together they stay within the 10 s of P5. A run with a gap of over 5 s now keeps its logs.
