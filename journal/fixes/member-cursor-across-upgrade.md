# HSCAN, SSCAN and ZSCAN omitted members across a rolling upgrade

- **Found by** independent testing of upgrades (model-run), before any release.
- **Cause.** The [shorter cursors](member-cursor-size.md) kept the low bits of the old ones, so an old cursor passed the seed check and named another position.
- **Fix.** The seed bits are inverted, so each release restarts the other's scan.
- **Test.** `member_cursor_of_cluster_version_4_restarts_the_scan`.
