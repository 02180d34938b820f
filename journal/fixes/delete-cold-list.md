# A cold list larger than memory could not be deleted

Found by independent testing of residency (model-run). DEL, TYPE, EXPIRE and overwriting commands waited for the whole list, string or stream.

**Cause.** Only values with members could be partial, and every fetch of a large key started its load. Destinations of RENAME and the STORE commands, and the key of SET NX, were required whole.

**Fix.** A partial string, list or stream has only a type and a deadline, from its retained name or from the first effect of a read. A fetch for metadata starts no load, except of a hash: at first it did not either, and the fields of a watched hash then never expired (`watched_hash_is_loaded_so_that_its_fields_expire`). Overwritten keys need only metadata.

**Test.** `values_without_members_are_inspected_and_replaced_without_a_load`, `deadline_that_is_set_before_a_list_loads_is_kept`
