# Group commit, leases and catch-up on a storage node

## Group commit

A wake-up of a sleeping thread costs about 18 µs here, and a direct write 200 µs or more. A separate
WAL thread needs two wake-ups per batch and an explicit queue bound. The append event loop instead
blocks in the write: the next batch gathers in the socket buffers, and TCP bounds it during a stall.
The cost is that decoding does not overlap the write. The separate thread was not built, so this
choice rests on the estimate.

## Fences and renewals

State machine only, 16,384 slots, dev profile, five runs on a machine with a load average of 50:

| Step | Time |
|---|---|
| Fence, up to the promises | 1.6 to 6.0 ms |
| Renewal that visits every slot | 0.4 to 4.7 ms |
| Repeated renewal | 0.3 to 1.6 µs |

The first version visited every slot on every renewal, ten times a second, under the lock that appends
need. Now leases granted together share one deadline, and an unchanged request only extends it.

## Catch-up

- At first every gap of up to 64 records went to both peers, so that a hung peer cannot delay a claim.
  But after a restart nearly every slot has such a gap, and both healthy peers would read their WAL
  at once with no rate limit. Only a claim's gaps are hedged now.
- Log requests were limited to 512 slots. Slots interleave in the WAL, so the peer would read it up to
  32 times. Only snapshot requests are limited now.
- WAL was retained only for peers recorded as down. A node with a stalled disk keeps reporting, so it
  would need snapshots. Peers now ask each other every 2 s.

These three came from reading the code; their gains were not measured.

## Digests

Replicas fold at different times, so equal slots have different bytes. The digest hashes values: a
packed member is hashed as the update that would add it. A busy slot is never at one LSN on two nodes.
Scanning at an agreed LSN would need engine support and fails across a flush. Instead a digest has 256
buckets, and the comparison skips those written between the two LSNs. Of a stream it covers the entries
and group names, not the consumers' state.

## Full disk

If two replicas drop records that were already sent, the slot stalls and refuses deletes too, so no
space is ever freed. A replica therefore warns owners first, and drops records only at half of the
reserve and one interval later.
