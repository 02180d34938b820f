# Empty slots stayed cold while a large key loaded

Found by an intermittent timeout of `members_are_removed_and_expire_while_their_key_loads`. After a restart, DBSIZE took 6 s on a node with one key.

**Cause.** All scans are paced, behind the large keys. DBSIZE therefore read the names of 16,383 empty slots, one round trip each. The first guess was that the test's HGET waited for the whole hash, since the test took as long as that load.

**Fix.** Owned slots that are listed as empty are scanned at once, without pacing. The DBSIZE takes 7 ms.

**Test.** `empty_slots_do_not_wait_for_the_load_of_a_large_key`
