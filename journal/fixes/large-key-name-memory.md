# Reading the names of large keys built their values

Found by independent testing of residency (model-run). A full survivor of a takeover reached 1,294 MB with a limit of 200 MB.

**Cause.** Expiry built 16 whole hashes at once to learn whether any field had a deadline. Strings, lists and streams were built too.

**Fix.** A read stops after the first effect of a string, list or stream. A hash is streamed, and built only if a field has a deadline, two at a time. These reads left the thread that claims need. The survivor now peaks at 302 MB.

**Test.** `names_of_large_hashes_are_read_without_building_them`
