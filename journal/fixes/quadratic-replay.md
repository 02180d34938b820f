# JSON.DEL stopped the writes of other slots for 50 s

Found by independent testing (model-run). Three commands each removed 450,000 members of a 45 MB object. Every storage node then spent a minute in its flush, and a successor could not load the document for 80 s.

**Cause.** Each removal renumbered all chunks behind it, on the owner and in every replay. Streams moved their chunks for each one that `XDEL` emptied, and `LREM` of over 128 elements was replayed as a search of the whole list.

**Fix.** A document's chunks are in blocks, a stream collects its empty chunks, and `LREM` logs indexes unless it removes 1/256 of the list ([design](../replay-cost.md)).
The command takes 3 s instead of 14, the takeover 2 s, and other slots wait 0.1 s at most.

**Tests.** `removal_or_insertion_moves_few_chunks_of_a_long_list`, `removal_of_a_small_part_of_a_list_is_replayed_without_a_search`, `stream_with_emptied_chunks_equals_its_copy`

**Cost.** About 70 bytes for each array or object above 1 KiB, and a second binary search for an access to one.
