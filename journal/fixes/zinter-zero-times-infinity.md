# ZINTER's score depended on the order of its inputs

- **Found by:** a public bug report for Redis, whose releases share the bug, so the differential test could not see it.
- **Cause:** a weighted score of 0 times infinity was replaced with 0 only in the smallest input. Elsewhere it reset a sum, and MIN and MAX ignored it.
- **Fix:** every weighted score is replaced. The differential test skips an intersection with a weight of 0 or infinity.
- **Test:** `product_of_zero_and_infinity_is_zero_in_every_input`.
