# GEOSEARCHSTORE aborted the node on antipodes

- **Found by:** independent testing of commands (model-run).
- **Symptom:** STOREDIST stored a NaN, which fails an assertion.
- **Cause:** rounding took the haversine past 1.
- **Fix:** the arcsine's argument is limited to 1.
- **Test:** `distance_between_antipodes_is_a_number`.
- **Notes:** 600 million random antipodes gave no NaN. Latitudes just above one radian did within seconds.
