# `import --finish` succeeded although a part had lacked a file

The manual admitted it, and independent testing (model-run) listed it as lost data.

**Cause.** A part marked all of its `--slots` as complete, and an RDB file does not name the slots of its shard.

**Fix.** A part fails if a run of its slots has no key, although over 100 of them would at the density of the others. In 31 families of sequential names, chance reached 35 with keys in at least 500 slots.
With 100 keys it reached 52, and left half of the slots empty, because CRC16 is linear. So smaller inputs are not judged.

**Tests.** `part_that_lacks_a_file_is_not_complete`, `only_a_missing_shard_is_refused`

**Remains.** The omission of a small or scattered shard cannot be told from empty slots. The remaining files are the same bytes as a complete dump of a cluster without keys in those slots, which must be accepted, so no check of the files can refuse them.
A lower threshold fails too, since chance reached 52 above. `--verify` against the source finds it. `part_that_lacks_the_file_of_a_scattered_shard_is_not_complete` is expected to fail.
