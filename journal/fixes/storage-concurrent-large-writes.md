# Concurrent large writes counted on the same free space

Recorded with the [record limit](storage-large-record-on-full-disk.md). Of 16 concurrent SETs of 56 MiB with 330 MiB free, one got `UNKNOWNOUTCOME`, and its slot waited for room.

**Cause.** Each record was compared alone with a quarter of the spare space, which was up to 250 ms old.

**Fix.** A replica divides half of its spare space between its append connections, plus one share for the rest. An owner counts its uncommitted
large records against that share, and the replica announces the new share before it acknowledges one.

**Not chosen.** A reservation for each record would use all the space, but adds a round trip under the slot's lock, and not every write can wait there.

**Tests.** `concurrent_large_writes_that_do_not_all_fit_are_stored_or_refused` failed before the fix.
`concurrent_writes_that_each_fit_an_owners_share_are_stored_or_refused` covers the sizes that are still admitted.

**Cost.** Large writes are refused earlier. With three owners, one needs 8 times its size free instead of 4, and with 60 owners on one storage node 122 times.

**Regression.** An independent review (model-run) got `DISKFULL` for concurrent writes that each fitted the share, on disks that were 9% used. Such a write now waits up to 3 s for the
owner's others to commit: `concurrent_writes_wait_for_their_owners_share`.

On a loaded machine those 3 s passed while the others were still in transit. They now start when the records that the write first found have committed or timed out.
