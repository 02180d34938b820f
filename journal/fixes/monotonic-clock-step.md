# A forward step of the monotonic clock expired keys

- **Found by** independent testing of the core (model-run).
- **Cause.** The replicas' time is kept as an offset from the monotonic clock. Until the next grant, a step moved it forward, and
  active expiry, which needed no lease, logged deletions by that time.
- **Fix.** Active expiry needs the lease, like a command. A step ends the lease, and its renewal measures the offsets again.
- **Test.** `takeover::clocks::step_of_the_monotonic_clock_expires_nothing`.
