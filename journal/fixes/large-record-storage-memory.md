# A takeover after a large record multiplies it in storage

Found by independent testing (model-run). After RENAME of a stream of 3M entries (190 MB) and a crash of its owner, a storage node peaked at 1.6 to 2.4 GB.

**Cause.** A record is one item of `ReadLog`, so each reader costs whole copies: the claim, the successor, and each attempt of its catch-up, which times out after 100 ms. The flush and each load of the key also build the stream, to fold its deltas.

**Tried.** `ReadLog` now shares a large record instead of copying it, up to the connection's buffer. Three runs then peaked at 1.3, 1.7 and 1.7 GB, and two alternating runs without the change at 1.7 and 2.2 GB.

**Second attempt.** Three more kinds of copy are gone:

- A large item goes from the record to the socket, without the connection's buffer (`payload_is_sent_in_order_without_entering_the_buffer`).
- A large new list or stream without removals is flushed and read as it is (`large_new_list_is_folded_only_if_it_has_removals`).
- A flush carried an uncommitted record forward in up to four copies, and now needs two.

With a stream of 100 MB, the worst node grew by 3.5, 6.6 and 6.6 times its size before, and by 2.0 to 4.5 times in five runs after. By reading, the rest is those two copies, and a replica that lacks the
record: it asks both peers, and receives and decodes each answer whole. That needs records to be read in fragments.

**Third attempt.** The state file is written in parts (`checked_file_of_several_buffers_is_read_back`), and a replica receives a large record from one peer only. The digest that now confirms a load does not build a
stream (`stream_is_hashed_in_parts_without_keeping_its_entries`). The test still saw 4 or 5 times the size in 4 of 12 runs. In a profile of page faults, that node had part of the owner's record, two copies of the
peer's, and as much again in its read threads, probably for folding the old stream for each of its readers.

**Lists.** That digest built a second copy of a list, on both nodes. It now hashes pushes as they pass (`list_is_hashed_without_keeping_its_elements`). For a list of 200 MB they grew by 225 MiB instead of 417, since each still folds it once.

**Fourth attempt.** With 3M entries of 165 MB, the page faults of a node that grew by 646 MB were the record (161 MB), folding the old stream for its
successor (170 MB), a second copy of the record from a peer (200 MB), and sorting and copying the unflushed deltas (110 MB). XLEN's fetch folds nothing: `report_large_key` answers it from an estimate.
Deltas of a stream without their replacement now bypass the reducer. In three alternating runs, the worst node's peak while the stream was written fell from 557-591 MB to 365-382 MB.
Its peak after the takeover did not: 569-812 MB before, and 520-891 MB after.

Folding a stream in parts needs to know the later deltas first. The digest requires that removals are folded, and a name is read from the first effect, which must therefore have
the last deadline. The directory counts a large part's removals but not its deadline updates, so that takes a second pass over the later parts, or a new field.

**Fifth attempt.** Since [one replica suffices](../one-read-misses.md), no peer folds the stream for a digest. The worst node was then the one that copied the record: it grew by 2.4 to 3.8 times the stream in six runs.
Its receive buffer doubled as it filled, and decoding copied the record once more. The buffer now takes the frame's size after 4 MiB, and the record refers to it. In six runs with 3M small or 100,000 large entries,
the worst node grew by 1.1 to 1.5 times the stream, against 1.0 to 5.6 times for 40fbccf1. A reader still builds a list or stream once, which storage-format.md states.

**Tests.** `takeover_after_a_large_record_needs_few_copies_of_it_in_storage`, `only_the_bulk_of_a_shared_message_is_not_copied`.
