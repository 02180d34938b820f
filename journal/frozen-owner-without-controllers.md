# A paused owner stops serving while the controllers are down (open)

- **Found by:** independent testing of the core (model-run).
- **How it showed:** without controllers, a pause of 1.5 s with stopped clocks, under INCR load, left the owner's slots unserved until the controllers returned.
- **Cause:** the owner [withdraws misdated records](frozen-clock-short-ttl.md) by ending its epoch, and only a controller grants the next.
- **Rejected, not tried:** committing those records brings back early TTLs and backup times. Reusing their LSNs in the same epoch breaks I4 if any replica has stored one.
- **Test:** `owner_whose_clocks_had_stopped_serves_without_controllers`, expected to fail.
