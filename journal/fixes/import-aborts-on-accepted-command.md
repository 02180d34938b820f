# A live import ended on commands that its source had accepted

Found by independent testing (model-run): `HPEXPIREAT` with a deadline of 2^62, `RENAME` of a key that a failed `BITFIELD` had created without replicating it, and a `JSON.MSET` whose second path has no parent.

**Cause.** Any error of a replayed command ended the run, which cannot be resumed.

**Fix.** The keys of such a command become uncertain, and the cut-over copies them. A failure of that copy still ends the run. Later commands are already queued by then, so the writers also add
the keys of each that reads an uncertain one. The keys of a lost reply had lacked that step. A large hash's field deadlines are clamped like a small one's.

**Tests.** `cut_over_copies_the_keys_of_a_refused_command_and_their_copies`, `later_batches_that_copy_an_unconfirmed_key_add_their_keys`

**Cost.** The importer parses each later command of such a slot once more.
