# `restore --exact` duplicated a player's gold

Found by independent testing (model-run). With a client that bought and sold an item in a loop, 61 of 233 restores with status 0 left both the returned gold and the item's price.

**Cause.** The restore listed the selected keys before and after its transaction, and took that as proof that no other existed during it.

**Fix.** The transaction itself deletes every `--key`, and a script in it scans the slot for each `--hash-tag`. The repetitions are gone. Listing in the transaction and repeating it would have
let clients see, and spend, the duplicate in between.

**Tests.** `exact_deletes_a_key_that_is_created_after_its_listing`, `exact_keeps_its_guard_if_that_has_the_selected_hash_tag`

**Cost.** `--exact --hash-tag` needs the permission for `EVAL`, and locks the slot for one scan of its names. The printed list of deleted keys is from just before the transaction.
