# HSCAN, SSCAN and ZSCAN never ended in Lua or node-redis 4

- **Found by:** independent testing of clients (model-run).
- **Symptom:** a cursor that passed through a number restarted the scan.
- **Cause:** cursors had 64 bits, and rounding changed the low ones, which identify the seed.
- **Fix:** a cursor has 36 bits of the hash and 17 of the seed.
- **Test:** `member_cursor_survives_conversion_to_a_number`.
