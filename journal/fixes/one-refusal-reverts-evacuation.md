# A few refused fetches gave a slow zone its slots back

- **Found by:** independent testing (model-run), [at 2 TB](../full-size.md#what-broke).
- **Symptom:** 3.7 s after a zone that was 40 ms slower had been evacuated, it got most of its slots back, and kept them with commits of 46 ms.
- **Cause:** one refused fetch marked a node as saturated, and a third of such targets revert an evacuation. On nearly full disks, any large move causes a few refusals.
- **Fix:** the refusals must exceed 5% of the node's operations.
- **Evidence:** in that run's samples, 27 to 31 of the 40 targets had refusals, and 2 had over 5%. After the restart of everything, 37 of 40 nodes had over 20%, so a cold cluster still counts as overloaded.
- **Test:** `only_frequent_refusals_of_fetches_are_an_overload` covers the rule alone. The scenario was not run again.
- **Cost:** up to 5% of the targets' requests can get `TRYAGAIN` without reverting an evacuation.
