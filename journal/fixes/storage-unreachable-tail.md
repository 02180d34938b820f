# Every claim adopted a record that no peer could copy

Found by independent testing (model-run). A slot was unserved for as long as one storage node was cut off from its peers.

**Cause.** The claimant adopted the longest log of the first two promises, each time.

**Fix.** A promise that ends in an uncommitted `EpochStart`, which no other promise has, is treated as lost for 500 ms. The model already allows lost promises. The two reproductions then served after 2.1 and 4.5 s.

**Test.** `takeover_omits_uncommitted_record_that_peers_cannot_copy`.

**Cost.** Not measured.
