# A takeover after a large record multiplies it in storage (open)

Found by independent testing (model-run). After RENAME of a stream of 3M entries (190 MB) and a crash of its owner, a storage node peaked at 1.6 to 2.4 GB.

**Cause.** A record is one item of `ReadLog`, so each reader costs whole copies: the claim, the successor, and each attempt of its catch-up, which times out after 100 ms. The flush and each load of the key also build the stream, to fold its deltas.

**Tried.** `ReadLog` now shares a large record instead of copying it, up to the connection's buffer. Three runs then peaked at 1.3, 1.7 and 1.7 GB, and two alternating runs without the change at 1.7 and 2.2 GB. The rest needs records to be read in fragments, which changes the protocol, and a reducer that streams deltas.

**Test.** `takeover_after_a_large_record_needs_few_copies_of_it_in_storage`, which is expected to fail.
