# A replica that was known to differ was served

Found by independent testing of the recorded defects (model-run), with a changed WAL record and corrected checksums.
GET returned the changed value although the scrubber had reported three different digests. A changed consumer name was never noticed.

**Cause.** A difference only scheduled a repair, and only on the node that found itself outvoted. Digests had the names of consumer groups, but not their state.

**Fix.** A node whose contents no peer confirms refuses fetches and scans of the slot, and compares it again every 2 s. The node
that finds a difference makes both peers check too. Digests include the groups' state from cluster version 5.

**Tests.** `consumer_that_a_peer_finds_to_differ_is_repaired`, `slot_with_three_different_replicas_is_not_served`.

**Damage in the memtable.** Found by reading. Records wait in memory for up to a minute, and the flush gave them new checksums without verifying their own. It now
verifies them, and the process exits on a mismatch, so that recovery reads the WAL's copy: `flush_does_not_give_a_damaged_record_a_new_checksum`. That costs one more CRC for each record.

**Reads before the scrubber's pass.** An owner's checksum cannot cover them, since each replica folds records into values by itself. So a second replica confirms each key. Both read at one LSN,
which the memtable allows until it is flushed. A compute node compares two fetches. A storage node compares a stream with a peer's digests, which also covers backups and snapshots.
Tests: `differing_replica_is_outvoted_and_repaired_without_the_scrubber`, `three_differing_replicas_are_not_served_before_the_scrubber_runs`, `answer_needs_a_second_replica`.

| One compute node and three storage nodes on 32 idle cores and one disk, medians of three | Before | After |
|---|---|---|
| Cold reads per second, one client | 1,630 | 1,460 |
| At saturation | 110,000 | 63,000 |
| The same with a zone down | 117,000 | 118,000 |
| Loading 600,000 strings and as many hashes of 30 fields, s (storage CPU-seconds) | 1.2 (1.4) | 1.7 (5.2) |
| Loading a sorted set of 3.6M members, s | 0.47 | 0.54 |
| Loading a stream of 2.4M entries, s (growth of the two busiest storage nodes, MiB) | 1.1 (313, 27) | 1.3 (672, 543) |

**Regression.** An independent review (model-run) found that a load waited 1 s for a stalled peer before it asked the healthy one. It now changes peers after 50 ms plus four times its own
time: `scan_does_not_wait_for_a_paused_peer`.

**Exemptions removed.** One replica used to suffice while a zone was down, a peer was late, or disks were overloaded. Now a read waits or fails, unless another replica says that it lacks the data.

| Case | Change | Test |
|---|---|---|
| A zone is down | The other two confirm each other. A disputed replica says so, and its refusal does not count as a lack of data | `difference_is_not_served_while_a_zone_is_down` |
| Overload | A fetch needs room at two replicas, and a peer always computes digests | `answer_is_not_used_if_the_second_replica_is_overloaded_or_disputed` |
| One replica is silent, and another briefly behind | That one is asked again | `replica_that_was_behind_is_asked_again_for_a_confirmation` |
| A reader needs only a large key's type and deadline | They have a digest of their own, ahead of the key's | `differing_deadline_of_an_unloaded_large_key_is_not_served` |
| A reader needs only its first members | It reads their range again, to its end | `differing_first_fields_of_an_unloaded_large_hash_are_not_served` |

The runbook's choice among three copies relied on the first exemption, and now needs `--accept-data-loss`. Its test, `operator_chooses_one_of_three_differing_replicas`, showed that the procedure never
finished: a disputed slot counted as lagging, which postponed the replacement of the emptied node. An independent review (model-run) then showed that node copying the log of the rejected replica,
so that the two outvoted the chosen one. A disputed replica now gives a learner no records.

**Second regression.** An independent review (model-run) cut one storage node from both peers. Each scan waited 2 s for them before it failed, so 60 large lists took 20 s to load. A node now skips peers that it knows to be
silent, and they take 0.4 s: `isolated_node_refuses_scans_without_waiting_for_its_peers`.

**Third regression.** With a zone down, one command's 256 concurrent fetches all queued at both disks. On that review's FUSE disks, 24 of 34 cold MGETs of 1,000 keys needed retries.
With 128 at a time, none of 58 did. No test shows this, since it depends on the disk's speed.

**Not fixed.** The only usable replica is served unconfirmed, since nothing can be compared with it. Refusing it would stop every takeover beside a witness, and every rebuild while a zone is down:
`only_usable_replica_is_not_served_if_it_differs`. Log records are trusted on their owner's checksum.

**Why no fix is possible.** The fault is a change that precedes a checksum. In the test, the lagging replica and the failed one give no answer for the current LSN. A key that was written after the lagging replica's last record
thus has one copy, and a changed copy is the same bytes as a correct one of a different write. Any rule that serves the second serves the first. And P1 and P5 require serving the second, since a crash of one zone while
another catches up is enough to cause it. Comparing older keys with the lagging replica [narrows the case](fixes/lagging-replica-not-compared.md).

**Failed attempt.** Each fence made the slot disputed until a peer's digest matched, without a rate limit. The changed value was then refused instead of served. But a digest reads the
whole slot: the first GET after a takeover took 3.6 s with 2M keys of 100 bytes in the slot and 13.2 s with 8M, against 0.3 s (one run each, development build, busy machine). So every large slot would miss
the 10 s in an ordinary crash, and a later fetch of an evicted key would still read one replica. It was removed.

**Cost.** A slot cannot be loaded while its three replicas differ, or two differ and the third is down. While no two replicas reach each other, [the reader relays their digests](fixes/replicas-without-peer-links.md).
With a zone down, cold reads at saturation fell from 127,000 to 70,000 per second (medians of three). With simulated overloaded disks, half as many fetches succeeded.
