# A paused owner stopped serving while the controllers were down

- **Found by:** independent testing of the core (model-run).
- **How it showed:** without controllers, a pause of 1.5 s with stopped clocks, under INCR load, left the owner's slots unserved until the controllers returned.
- **Cause:** the owner [withdraws misdated records](frozen-clock-short-ttl.md) by ending its epoch, and only a controller granted the next.
- **Fix:** from cluster version 5 on, each assignment skips 15 epochs. If no new epoch arrives within 1 s of a withdrawal, the owner claims the next skipped one. Its request stays queued, so the slots get an assigned epoch when the controllers return.
- **Why it is safe:** the owner's topology has version 5 and the slot's epoch E, so any later assignment is at least E + 16. The claim is thus like an assignment to the same process with the same replicas, and any later one fences it. One thing differs: a replica that loses its disk restores E as its promise. E's writer has ended by then. The model checker does not cover that; the simulator does.
- **Rejected, not tried:** committing the records brings back early TTLs and backup times. Reusing their LSNs breaks I4 if any replica has stored one. Executing writes only after a renewal while the controllers are down doubles their latency, and misses controllers that fail during the pause.
- **Wrong guess:** the first version required the controller to have recorded the claim of E. The test failed when the controllers ended just before that.
- **Tests:** `owner_whose_clocks_had_stopped_serves_without_controllers`, which failed in 6 of 6 runs before; `owner_claims_reserved_epochs_until_the_controller_returns`; `skips_reserved_epochs_from_the_command_that_raises_the_version`. With withdrawals added to the random faults, 150,000 simulator seeds passed.
- **Cost:** the 32-bit counter lasts for 268 million assignments.
- **Open:** the 16th withdrawal in one outage of the controllers, and one during a replica switch, still wait for them (`owner_serves_after_more_withdrawals_than_reserved_epochs`).
