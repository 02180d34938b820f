# Some commands on one member waited for the whole key

Found by independent testing of residency (model-run). The commands with a `FIELDS` clause, GEOADD and SMOVE got TRYAGAIN until their key had loaded. So did any command on a field over 1 MiB.

**Cause.** They had no residency rule, and a member above the limit of a fetch counted as a key without members.

**Fix.** Rules for these commands, with `check_removal` where they remove. A long member is read by a stream.

**Test.** `commands_on_single_members_work_while_their_key_loads`

The proof that a partial hash exists had the same limit: with fields over 1 MiB, every sampled range was empty or too large. The last resort is now a stream of the first two members (`hash_of_long_fields_is_served_while_it_loads`).
