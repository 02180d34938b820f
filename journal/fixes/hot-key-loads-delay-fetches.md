# Loads of hot keys made an ordinary takeover three to six times slower

**Found by** the benchmark of the default settings, before any release.

**Symptom.** With `game`, a crash took 0.9 s and a silent zone 1.55 s, against 0.3 s. Slots were served after 0.27 s, and then 8,000 to 40,000 requests got `TRYAGAIN`.

**Cause.** A claimant chose between a scan and its hot keys once in 100 ms. It had always requested some keys before that, but only a few hundred, at a low rate. With [hot copies](../hot-copies.md) it
requested all of them at once, although these slots were too small for a copy. Storage then put those single reads before the fetches.

| Silent zone, one run each | Recovery, s | `TRYAGAIN` |
|---|---|---|
| As it was | 1.90 | 31,973 |
| Fetches are not refused for hot keys | 1.90 | 26,409 |
| Fetches are deferred only at a known limit | 1.10 | 2,097 |
| A claimant loads no hot keys | 0.40 | 0 |
| The fix, in two runs | 0.30, 0.35 | 0 |

**Fix.** The choice precedes the first load, and prefers the scan for slots without a copy. Keys that no copy has are read in the class `Planned`, behind fetches.

**Test.** `cold_claim_scans_first_if_that_supplies_its_hot_keys_sooner_and_fits`, now between two passes.
