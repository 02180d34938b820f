# Expiry with a wrong wall clock

Found by independent testing of recorded histories (model-run).

**Symptoms.** A node whose clock was 2 h fast deleted keys with `EX 3600` when it got slots, or when it started while another
zone's replica was down, and omitted them from SCAN. A slow clock stopped active expiry. `EpochStart` had the wrong time, which ended a slot's `restore --time`.

**Cause.** The node's own clock was a lease's initial time and voted for a replica that had never answered. Several callers read it uncorrected.

**Fix.** `StorageClocks` bounds the replicas' median. Keys expire by the lower bound, and deadlines count from the upper one.
Before the first lease the time is 0. Starting from earlier samples was rejected, because those of a closed connection can be old.

**Tests.** The four in `takeover/clocks.rs` fail on c671c9f. `nothing_has_expired_before_the_first_renewal` covers the handoff. The time of `EpochStart` has none.

**Cost.** While two replicas disagree and the third has never answered, keys live longer by the difference. Speed was not measured.

**Not covered.** TIME is uncorrected, and active expiry uses a stale offset after a step of the monotonic clock; it should require a valid lease.
Restore still stops at a wrong `EpochStart` time in an existing backup.
