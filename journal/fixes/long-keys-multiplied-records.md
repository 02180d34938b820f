# With a long key, one command exceeded a node's memory

Found by independent testing (model-run). `SADD` of 250,000 members to a key of 4,000 bytes took a node of 1 GiB above its limit, and the retry took its successor there too. So did `COPY`, `JSON.NUMINCRBY`, and `RESTORE` of a stream with a long producer ID.

**Cause.** Each effect repeats its key, and a stream's effects also a group, consumer or producer. Neither the cost nor the reservation counted them, and most writes of many elements reserved nothing.

**Fix.** A write reserves memory for each element that it logs, with those names ([design](../reservation-by-result.md)). Names that only the stream or the payload knows are counted by the handler before its first change.
The test of all commands found more of the kind: `BITFIELD`, `DELREF` with many groups, expired fields, `LMOVEM`, long JSON paths, and `HEXPIRE` that names one large field many times, which now logs it once.
A stream's snapshot had one effect for each pending entry, so a flush could be a thousand times the size of its log. Equal entries now share one.

**Tests.** `commands_allocate_about_what_is_reserved`, `record_that_repeats_a_long_key_too_often_is_refused`, `snapshot_of_a_stream_repeats_its_names_no_more_than_its_log`

**Cost.** Such a command gets `OOM` on a small node, also if it removes members.
