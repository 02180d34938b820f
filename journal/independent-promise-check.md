# Independent promise check

## Problem

The authors' tests share the authors' assumptions. This check was made by a reviewer who wrote none of the product
or of `tercet-chaos`. Neither `tercet-chaos` nor the simulator covered streams, sets, large keys while they load,
undeclared keys in scripts, blocking pops, events, client-side caching, or what a client's retry does to order.

## What is promised, and how it was checked

| Source | Promise | Check |
|---|---|---|
| P1, P3 | No acknowledged write is lost | Each is in the final order. All keys are read back before and after every process is killed |
| P2, I1, I5, I6 | Linearizable reads of committed data | Replay on Valkey |
| P4, I2, scripting.md | Transactions and scripts are atomic; a killed script has no effect | Replay |
| I7, compute.md | A refused write never takes effect; the outcome after `UNKNOWNOUTCOME` is final | Replay |
| I8, compute.md | Pipeline order, also when the client retries | Replay; retried pipelines |
| compute.md | WATCH, blocking pops, events after the commit, invalidation, expiry | One small application each |
| P5 | Service within 10 s | Hand-written `tercet-chaos` schedules, five client libraries under partitions, `loading.rs`. The new recorder does not time gaps |
| P6 | No write without two zones | Writes sent while all storage is paused are then destroyed, so an acknowledgement would show as a loss. The exact case of two zones is left to `tercet-chaos` |
| I3, I4, I9 to I12, backup.md | | Not checked independently. The replica, writer, storage server and controller admission were read; the engine, backup and import were not |

## The checker

Porcupine with a model of every type would need a second implementation of about 80 commands, and a search. Instead
each write is a transaction or script that also appends its ID to a list. The list is the order, Valkey is the model,
and each read gets the earliest state that explains it. The cost: this workload has no write outside a transaction
or script. The applications and `tercet-chaos` have those.

**The first version could not see dirty reads.** With committed-version reads removed from the server, it passed.
Its faults left every uncommitted record on one replica, the next owner adopted them, and reading a write early
is linearizable if it commits. A fault that pauses all storage and then kills it with all compute nodes was added. The same
server then failed in five slots of five.

Two workloads were changed before they landed, because they checked too little. With 1 MB of memory and every key
hot, nearly all writes got `OOM`, so slots now take turns. Large keys under 16 MB gave 532 writes in two rounds, so the
limit is 24 MB, and a run must have 200 acknowledged writes, not 1,000.

## Findings

The recorded runs found no violation. Every finding came from reading code, and was then reproduced.

| Finding | Measured | Cause | State |
|---|---|---|---|
| MGET across slots saw half of a transaction in one slot | `[old, new]` | It chose the committed or latest view per key | Fixed in 9efb84d |
| A pipelined write overtook one that got `TRYAGAIN` | Reversed list after a retry | A refusal ended after 500 ms, even for input that had already arrived | Fixed in d17382b |
| A script that wrote and then used a large list never succeeded | 58 refusals in 15 s | Its rollback cancelled the list's load | Fixed in 7afd30b |
| A deposed owner answered nothing for a slot | 56 s | A script held the lock and retried a fenced read; discarding the slot needed the lock | Fixed in 7afd30b |
| A stalled disk, then a plain restart of another zone, blocked takeover | 18.5 s, then 1.5 s | A node that still reports was never recorded as down | Fixed in a46f9f4 |
| The same, with a storage node cut off from compute nodes only | Over 20 s | The same | Fixed in e3628f5 |
| node-redis stayed with an isolated compute node | 22 s, then 2.2 s | The node accepted connections and served its old slot map | Fixed in 4b0cb1e |
| The same, when the node's whole zone is partitioned | All 16 s; ioredis 3.0 s | The node cannot tell this from the loss of two zones | Open; in docs/guarantees.md |
| A lagging replica that cannot reach its peers, then a zone loss | Over 20 s | Replicas catch up only from each other | Two faulty zones, outside P5 |

The reading missed one bug that a fault scenario then found: a disk rolled back within 5 s of its last recorded mark
lost writes while a second zone was down (fixed in 2d855a3).

Wrong guesses: a suspected race between staged records and a commit timeout was already guarded. Empty and 3 MB keys
and members, a 200 MB string and 512 MB bitmaps were all read back correctly after
a takeover. Eight other hand-written fault schedules had gaps of at most 4.8 s.

## Traps

The 13 traps of fencing and recovery, and those of leases, snapshots and WAL recycling, had tests. Four had none
that forced the interleaving on a real cluster, and now do: WATCH behind an uncommitted write, a pop's timeout during its
commit, a renewal across the old deadline, and a script's failed fetch. All four passed at once.

## Changes to fault tests

| Commit | Change | As strict as the promise? |
|---|---|---|
| 571cb0f | A faster search in `tercet-chaos` | Yes. Porcupine still checks the order found, on intervals inside the recorded ones, so a wrong search cannot pass a history |
| faf4458 | Late expiry is judged by a read's send time | Yes. The old rule rejected legal histories |
| ebda461 | Probe writes to each slot | Yes. A gap now measures the server |
| 842bcdb | Read-only clients, more settings, `OOM` as a refusal | Yes. An `OOM` write must have no effect, and the 10 s limit applies |
| 76bfc9e, b3a1977, 8866521 | Faults end before the final reads; more simulated faults; waiting for SIGSTOP | Yes |
| 844979c | The simulator cancels drains that leave a zone no target; the scrub test waits for a second flush | Yes. Nothing promises a replacement without a target |
| e3df1cb | The simulator stopped checking that intact disks have no corrupt slots | **No.** Restored in a46f9f4, except for disks with injected I/O errors |
| 5ad1685 | The controller tests accept `TRYAGAIN` for 10 s | For P5, yes. **Not** for the test with all controllers down, which allows no error. Restored in 33dfb1b. These tests no longer require a handoff without `TRYAGAIN` |
| e39e3f4 and later | GLIDE, redis-rs and fred reconnect after a timeout in the failover test | For the server, yes. These clients do not leave a paused node by themselves, as docs/clients.md says |

## Recorded runs

`PROMISES_ROUNDS=N cargo test -p tercet --test promises -- --test-threads 1 --nocapture`, development build, on a
loaded 32-core machine.

| Product commit | Rounds | Faults | Replayed reads | Acknowledged writes | `UNKNOWNOUTCOME` applied, not applied | Application operations | Violations |
|---|---|---|---|---|---|---|---|
| 7afd30b | 3 | 180 | 929,090 | 274,519 | 139, 6 | 458,722 | 0 |
| c9343b8, on two cores | 1 | 60 | 236,729 | 59,872 | 65, 0 | 117,342 | 0, besides the MGET test |
| aa1fb2c | 1 | 60 | 314,388 | 109,643 | 51, 1 | 205,355 | 0 |
| 81c2a30, with `--test-threads 3` | 1 | 60 | 325,773 | 97,449 | 55, 0 | 160,508 | 0 |

The faults are signals to processes on one machine: no network, disk or clock faults.

## Repeat at 81c2a30

All 16 tests passed on the first run. The product changes since aa1fb2c were also read.

**The earlier checks missed a bug that lost acknowledged writes.** Recovery was reported before the commit LSN was
published, so a scan could use `min_lsn` 0 and install a lagging replica's state. The soak found it (fixed in 5229b10).
An assertion in `install_table` now guards it, but no test forces that interleaving, so this run says little about
the fix. Reading found no other `min_lsn` that is too low: fetches and scans take it from the slot's commit LSN, and a
preload, which uses 0, is installed only if it has reached the adopted LSN.

| Finding, by reading | State |
|---|---|
| Since fd2487f a restarted replica counted as not writable while one owner could not reach it. With another disk stalled, that owner was never replaced | Fixed in 3cca90b, without a reproduction before the fix. `restart-during-stall-and-partition` now has a gap of 5.28 s, and `rebuild-in-partition` of 5.39 s (one run each) |
| A storage node with sparse files on a full disk fails to start, and the ENOSPC error names no file | Open, not reproduced |
| A queued handoff batch does not follow the log. If its catch-up takes over 300 ms, the slots still behind are loaded again | Open, not reproduced. It costs latency only |

No fault test was weakened. 4cc8272 makes the end of a `fill-disk` fault survive a power loss, as the schedule
specifies. 08a3e59 excludes a Tcl test that needs access times, which docs/commands.md lists as not recorded.

## Repeat at e65af4c

This covers the changes since e7b9fd2. It used release builds on a loaded 32-core machine, and no run was repeated.
"Fixed" is 075da17 with the three fixes below.

| Run | Product | Faults | Checked | Longest gap | Violations |
|---|---|---|---|---|---|
| `promises`, 16 tests | e65af4c | 60 | 247,277 reads, 66,899 writes, 146,612 application operations | | 0 |
| The same | Fixed | 60 | 339,677 reads, 107,263 writes, 176,854 application operations | | 0 |
| `tercet-chaos`: five named scenarios, and four schedules that overlap slow zones or SIGTERM with pauses, kills, partitions, resets and power loss | e65af4c | 45 | 1,294,149 operations | 4.25 s | 0 |
| Two runs of drains and cancellations. Within 1 s of each, the source, another compute node, a storage node or all controllers are killed or paused | e65af4c | 70 | 2,329,385 operations, 240,000 bulk keys | 2.48 s | 0 |
| The same, one run | Fixed | 30 | 1,095,160 operations, and its bulk keys | 2.32 s | 0 |
| Power loss of all nodes during a bulk load | e65af4c | 14 | 177,019 operations, 92,200 bulk keys of 8 KB on average | Not checked | 0 |

The last three rows used a temporary script around `tercet dev` and `tercet-chaos record`. Its four bulk writers each
also grew a hash and a sorted set to several megabytes. All of that was compared before and after a restart of every
compute node.

A separate run of `promises`, outside this check, failed once: a read got `BUSY` because a script had waited over 5 s
for a large key.

As before, every finding of this check came from reading.

| Finding | Evidence | State |
|---|---|---|
| Notices complete a handoff, but the old owner discarded the slot only on the controller's record. Until then it answered PING, sent no invalidations and kept its shard subscribers | With the controllers paused after `Releasing`, none of 47 overwritten keys was invalidated in 5 s. After the fix, 41 of 41 were | Fixed in 4f5b1a7 |
| An evacuation reads only the first member range of a list or string. If that read failed and the key had become a hash, set or sorted set by the retry, one range was installed as the whole key | Not reproduced on a cluster; a unit test covers the guard | Fixed in c5d0430 |
| A `--scan-read-size` such as 100KB made direct reads of the WAL unaligned, so `ReadLog` would answer `TooOld` | An engine test, not run before the fix | Fixed in f38d308 |
| A leader now steps down only if it is cut off from the replicas of 5% of the slots. A smaller replica set that only the leader cannot reach gets no takeover of a silent owner | `one_failed_replica_set_of_many_is_not_isolation` shows that the leader stays | Open. It narrows P5, and is now an assumption in docs/guarantees.md |
| docs/guarantees.md said that member commands work while a large key loads, and that every handoff waits for the controllers | The limit is eight commands at a time; only a handoff that is preloading must wait | Corrected in 935e21d |

Wrong guesses: skipping the lease barrier is safe, because only the old owner reports a release and the adopted log
must end in that epoch. The write queue's one sequence number per batch cannot make replay skip an entry. A retained
slot lock is dropped before any other is taken. The importer never splits a stream, so it cannot reorder one.

### Changes to fault tests

None was weakened.

| Change | As strict as before? |
|---|---|
| f7e5fe1, `has_rejoined` | Yes. It changes the product and adds a test. `partition-all-zones` is unchanged |
| Distributed recorders and `merge` | A single recorder's load and checks are unchanged. Merging widens the intervals on shared keys by the clock uncertainty, as documented |
| `find_gaps` replaces `find_longest_gap` | Yes, it has the same filter and limit |
| The lease model's `IgnoreBarrier` | Yes. It adds behaviours, and a test requires a violation without its guard |
| `new_leader_takes_over_lost_zone`, `completes_handoff_when_owner_does_not_release`, `power-loss-after-copy` | Stricter, or new |
| The engine's randomized test uses the bulk scanner | Yes, with the same assertions |
| The proxy relays 32 KiB per turn; zones that no disk fault names get no loop device | Yes. Delays, partitions and the faulted disks are the same |

### Not checked

The simulator, the models, import, backup, TLS, clock faults and clusters of more than four compute nodes were not
run. The Pub/Sub relay, the controller's large-cluster paths, concurrent import, the page pool and defragmentation were
only read; no sanitizer checked the `unsafe` code. The compaction planner, the run writer, ACL changes and the offload
cost model were not read. The schedules with a slow zone do not verify that a fault fell inside an evacuation.

### After the last fixes

41dec37 stopped counting a script's wait for a key towards `BUSY`. All 16 `promises` tests then passed at 168dd8a.
238807b makes `scrubber_repairs_corrupt_block` skip runs that are too short to have a data block at the damaged offset.
A reviewer who did not write it found it as strict: the test still requires a repair and the same data afterwards.

## Repeat at 30792a4

This covers the changes since 8301129, against the promises listed above. P5 is wider than before: followers relay
sessions, so it no longer assumes that the controller leader reaches the replicas.

The ten faults always waited for a catch-up or a handoff to end. `interruptions.rs` adds four that do not: a replica
that is catching up loses a peer, with or without the owner, and a drain is cancelled, with or without the loss of a
target. It is the first part of `replay` that asserts the 10 s limit. Its first version limited every node to 1 MB/s of
catch-up under a much higher write rate, and timed out because a restarted node never became ready. Now only the lagging
node is limited. The delay before the second fault is random, so not every drain is interrupted halfway.

| Run | Product | Load average | Faults | Checked | Longest gap | Result |
|---|---|---|---|---|---|---|
| `tercet-chaos soak`, seeds 50000 to 50003, `--max-rate 20000` | About d6084a2 | Up to 300 | 61, and those of the aborted seed | 1,251,794 operations | 11.15 s | **2 of 4 failed** |
| The same | Later, with starvation handling | 30 to 55 | 103 | 2,432,347 operations | 2.93 s | Passed |
| The same, seeds 50000 and 50001 | The same | 50 | 49 | 1,300,454 operations | 2.67 s | Passed |
| `tercet-chaos soak`, seeds 50000 to 50013 and 50100 to 50107 | 30792a4 | 50 to 95 | 567 | 24,205,836 operations | 5.22 s | Passed |
| `promises`, 17 tests, development build | 30792a4 | Up to 95 | 64 | 273,821 reads, 85,809 writes, 146,811 application operations | 0.89 s in `interruptions` | Passed |
| `tercet-sim --seed 5100000 --count 20000` | 30792a4 | | | | 2.70 s | Passed |

The data directories were on tmpfs, or on loop devices backed by it.

**The first soak failed, with no lost write and no wrong answer in the histories that were checked.** It shared as few
as ten cores with several builds. In seed 50000 a claimant outside the fault took 3.0 s to serve and was replaced,
which made a gap of 11.15 s, and 1,280 slots were not re-replicated within 60 s. In seed 50001 a drain exceeded 60 s,
which aborted the run before its history was checked. CPU starvation is the probable cause: loading a few thousand nearly
empty slots took up to 48 s. It is not proven, because the later runs differ in both load and code. Preloads then ran only at low priority;
c906095 changed that after this check.

### Findings

All came from reading.

| Finding | Evidence | State |
|---|---|---|
| A record of 1 MiB or more unlocked its slot on the offload thread before its reply was queued. An invalidation could overtake that reply, so the client cached the old value indefinitely | 2 of 100 attempts; 0 of 100 at 8301129 and after the fix | Fixed in 30792a4 |
| With `busy-reply-scope node`, writes of a pipeline took effect after earlier ones got `BUSY` | 9 of 10 pipelines, then 0 | Fixed in 30792a4 |
| Starvation handling moved the source of a catch-up back to low-priority threads, although commits can wait for it | Not reproduced | Fixed in 79312de |
| One escalated scan with a slow first response made the queued scans time out, and they still ran | Not reproduced | Fixed in 79312de |
| Install locks were shared between slots, so one long script could stop all loading on its node | Not reproduced | Fixed in 1c41935 |
| A copy checks its urgency once per 512 KiB, so a `--catch-up-rate` near 50KB or below can delay commits by 10 s | Not reproduced | Open; the default is 200MB |

Wrong guesses: a false digest mismatch cannot destroy data, because the replica keeps its state and its vote until it
has a snapshot at or after its last LSN. A torn frame of a whole segment still has one checksum, and the salt keeps its
payload from being read as a frame. Suspended compaction cannot block appends, because throttling steps run on a thread that
is never suspended. Scan credits expire, so a stalled stream cannot keep them. Discarded held records were never
acknowledged by that replica.

### Data directories of 8301129

A temporary script wrote 942 keys of every type, small and large, with key and field deadlines, consumer groups, an ACL
user, a function and a setting. Some were in runs and some only in the WAL. 30792a4 read all of it back unchanged, after
SIGTERM and after SIGKILL of the old cluster, and again after further writes and another SIGKILL.

### Changes to fault tests

No fault scenario, simulator check or model was weakened. Two planner tests were.

| Change | As strict as before? |
|---|---|
| `moves_nothing_for_short_spike_or_when_all_zones_are_slow` and `moves_nothing_from_zone_with_jitter_and_stalls` allow a preload that is cancelled | **No.** A spike may now cost the owner a new epoch, at most once a minute. They still forbid a change of owner, and no promise forbids the epoch |
| Two tests of leader isolation were removed with that mechanism | Yes. `leader-without-storage` and `leader-without-compute` are unchanged, and `leader-without-reports` is new |
| `change_of_leader_does_not_restart_detection` | Yes. It requires a later step within the same limit |
| `balances_once_membership_settles` has 12 nodes instead of 120 | Yes. The policy no longer depends on the size |
| `zone_loss_needs_no_new_connection` | Stricter: four sizes |
| In the controller's scale test, nodes without slots renew leases too | Yes. Real ones do, and the assertions are unchanged |
| Peers get a long node timeout in benchmarks without faults | Yes. Fault runs and the checker's Valkey test keep 1 s |

### Not checked

The digest repair, write backpressure and the `unsafe` code were only read. No recorded run verifies that a fault fell inside
an evacuation or a bounded scale-out, or that a session was relayed. The models, import, backup, TLS, clock faults, large
clusters and the profile-guided build were not run.

## Repeat at 097e890

This covers the changes since b3146ed. The manual now also promises the following.

| Promise | Check |
|---|---|
| A slot that returns to a paused owner, or goes to a successor, has every write and no uncommitted one | `replay` and `applications` under `sequences` |
| A witness's acknowledgement is durable, and writes resume beside a lagging replica | The same, with the 10 s limit |
| Large records are atomic and durable | `replay` with values of up to 5 MB, and once up to 30 MB |
| SCAN is complete or fails. KEYS, DBSIZE and expiry are exact for evicted keys | `listing`, which bounds each reply by every key's versions in that interval |
| No command overtakes a refused one. A stopped script leaves nothing. Loaded scripts survive owners | `replay`, and single cases |
| An export applies each write once, and a continuous backup has all of them | Both ran through all faults under load, and were compared with the cluster |

### Whether the checks can fail

Four defects were planted, one at a time.

| Defect | Detected as |
|---|---|
| The rollback at a slot's loss skips list pushes | A wrong list length |
| A successor skips one record in 50 | Wrong scores and fields of large keys |
| A fingerprint's deadline is 2 s late | A DBSIZE above its bound |
| A restarted witness forgets its obligations | **At first not at all.** Then the partner never became ready |

The first witness sequence stopped a replica for 1.5 s, as did the earliest recorded runs. Once commits wait, the copy ignores `--catch-up-rate`, so such a gap probably
closed before it mattered. The sequence now writes a gap of 64 MiB, and doubles it until the replica has a witness log. No other
test requires a witness on real processes.

To keep CI short, each new test runs one of its sequences. Together they took 51 s on two cores. `PROMISES_ROUNDS` runs all.

### Findings

The recorded runs found no violation. Both findings came from reading.

| Finding | Evidence | State |
|---|---|---|
| A retained table kept its fetch and scan tickets, and a follower with no keys revoked none. A reply from before the loss could be installed after the return, over another owner's writes | A unit test. Not reproduced on a cluster | Fixed in 0514b8b |
| SCAN omitted keys without an error if a node lost slots and restarted before the client reached it | 829 of 1,000 keys after a failed node's return, and 908 after a scale-out. All after the fix | Fixed in 67c4fcd |

Wrong guesses: a SCAN of a lost slot takes its `min_lsn` from any two replicas, and a witness's log ends early. But a witness refuses that
read. A member that is reverted in a partial key is not lost in the merge, because the entry takes precedence over the absent members.

The known faults of b3146ed were repeated from their descriptions with temporary tests, and none remained: a delete behind a refused
command, a script after restarts, a scan during a return, a killed FLUSHALL, a blocked BLMOVE with an evicted destination, delivery times
and `min-replicas-to-write` in an import, two clusters in one backup location, file modes and core dumps, an unknown zone, tmpfs, Lua's
collector and addresses, WAIT and `OOM` in scripts, and expiry of evicted hashes. For a restore's late requests, replaced certificates
and a controller that answers for two, only their authors' tests were run.

### Recorded runs

Development builds, with data on tmpfs or on loop devices backed by it.

| Run | Product | Load average | Faults | Checked | Violations |
|---|---|---|---|---|---|
| `promises` and temporary variants: six nodes, slow loading, keys of several member ranges, and witnesses with eviction or large records | fc3696a to 0514b8b | 14 to 105 | 534 | 7,210,781 reads, 2,987,157 writes, 330,334 application operations, 2,988 listings beside 2,053,500 commands | 0 |
| `tercet-chaos soak --seed 70000 --runs 4`, with disk faults; longest gap 3.24 s | 309210f | About 50 | 113 | 2,286,421 operations | 0 |
| `promises`, 23 tests, `PROMISES_ROUNDS=1`, seeds 1 and 2, on 12 cores | 097e890 | 37 to 47 | 226 | 1,982,499 reads, 811,289 writes, 860,701 application operations, 1,092 listings beside 736,640 commands | 0 |
| The 19 temporary tests | 097e890 | 25 to 47 | 93 | 858,574 reads, 350,285 writes, 728 listings | 0 |
| `tercet-chaos soak --seed 71000 --runs 8`, with disk faults; longest gap 2.97 s | 097e890 | 25 to 47 | 217 | 4,213,332 operations | 0 |
| `tercet-sim --seed 7200000 --count 20000`; longest recovery 2.70 s | 097e890 | | 1,200,069 | 45,560 warm claims, 6,816 reverted tables, 27,737 witness sessions | 0 |

A fault of `promises` is a whole sequence. Writes resumed within 3.05 s in every sequence that times them.

### Changes to tests

| Change | As strict as before? |
|---|---|
| The refusal of a fragment with two records lost its test when assembly moved to the storage node | **No.** Restored in `tercet-storage/tests/fragments.rs`, with six more refusals |
| A `TRYAGAIN` for a loading key need not be delayed | By design: a command that cannot finish soon is refused at once |
| The ownership tests moved to `tercet-residency` | Yes. Each has a counterpart with the same assertions |
| The test that a key needs all of its member ranges was removed | By design: the key is built only once every range has arrived, and starts over if one has no members. No unit test covers that |
| Leases of 250 ms; earlier takeovers; a tolerated pause of 200 ms, not 1.4 s; 5 s after two replicas rejoin, not under 2 s | By design. All are within P5 |
| Survivors may have 1.5 shares, or ten slots at 5,000 nodes. Slots return at once, and loading no longer blocks an evacuation or a scale-out | By design of groups and cold slots. The test of settling uses joins, not drains, and a shorter limit |
| The two planner tests that allowed a cancelled preload; the import's single failover request; `deposed_owner…`; `two_damaged_zones…`; the benchmark's damage test | Stricter |
| `script_whose_fetch_fails_logs_nothing` detects the write by command statistics | Yes |
| `tercet-chaos` gives a pipeline one call time | Yes. Its operations are sent in one write, after that time |
| The differential test omits options that Redis 7.2 lacks, and accepts a recording for 11 later commands | Yes for all that was compared before, and SET and HSCAN are now included. The 11 get no random commands |
| The simulator compares each resident key with its model, not each scan. It has two more faults | Yes |
| The filter's false positives; the cursor's bits; `ReadLog` progress by its pacer; names of evicted keys | Stricter, or by design of the new formats |
| Tests of shedding, stream windows, starvation, gap rates and `PrepareFetches`, and of the old cost table | Removed with their code |
| `interruptions` restarts its lagging replica at the default rate once writes have resumed (dc27d91) | By design: commits no longer wait for the copy, so a rate below the write rate stays in force. The 10 s limit and the replay are unchanged. That a running witness catches up and removes its log was checked once by hand, at 20 MB/s |
| The writer's lag test uses many records | By design: one large record no longer counts as lag |
| `CLUSTER NODES` has six lines, and `tercet dev` needs one more port for each compute node | By design of the replica endpoint |

### Not checked

Record files and witness logs met process kills here, and power loss only in the soak and the simulator. No recorded run combines a
witness with a replica change. The run format, the disk scheduler, elections, client memory and the `unsafe` code were not read. TLS, clock
faults, client libraries, data of b3146ed and clusters of over six compute nodes were not run.

## Repeat at 24d6923

This covers the changes since 1137bd0. The manual now also promises the following.

| Promise | Check |
|---|---|
| A forwarded command has the usual guarantees, and runs as its client's user | `pipelines`, and single cases |
| A command that waits for a fetch, or executes on the bulk loop, keeps its order | `pipelines` with two event loops, eviction and disconnections. Seven pipelines of 17,000 arguments were compared with Valkey |
| A feed delivers shard messages at most once and in order | Three subscribers through six drains, a pause and a kill: 444,758 messages |
| No command sees an expired field | 42 commands on 20,000 expired fields, with and without a live one, compared with a hash from which they were deleted |
| A script that waits for memory is atomic | 24 clients with scripts of 12 MB and a budget of 8 MB, under the ten faults. None reached the 10 s timeout |
| A released witness needs no partner, and loses nothing | A new witness sequence, in which the witness still lags when its partner and the owner are killed |
| SCAN is complete across restarts | 1,000 of 1,000 keys after a return, a scale-out, and a restart of the controllers |
| Data of b3146ed opens | 4,801 reads were unchanged after SIGTERM and after SIGKILL of the old cluster, and after another SIGKILL |
| A rolling upgrade and its rollback give no error | Only the authors' test was read and run |

`replay` could not check forwarding: each of its pipelines has one slot, and only transactions and scripts write. `pipelines` uses one list per
slot instead, so the reply to a plain RPUSH or LLEN is its position. It detected both defects that were planted: a `MOVED` for a command whose
tunnel failed after the send, and a refusal that does not cover the rest of its pipeline.

### Findings

The recorded runs found no violation. All findings came from reading, and were then reproduced. `pipelines` cannot see the first, which the
guarantees allow, or the second, because it sends each pipeline in one write.

| Finding | Evidence | State |
|---|---|---|
| A resumed node forwarded a write whose client had closed the connection 1 s earlier, over a later write | 3 of 4 pauses of 3 s. Afterwards 0 of 8, of 0.7 to 5 s | Fixed in 6dc61bf |
| After a `MOVED` for a parked command, the next segment of its pipeline was forwarded and overtook the retry (I8) | One forced interleaving for Lettuce, and one for StackExchange.Redis | Fixed in 6dc61bf |
| If the owner rejected a forwarded MULTI, the commands executed singly and EXEC failed (P4) | `ACL SETUSER -multi` before EXEC | Fixed in 6dc61bf |
| The first finding, with a pause of under 0.5 s | 2 of 2 pauses of 350 ms. docs/clients.md recommends timeouts of 300 ms | Open. A write without a reply may take effect later |
| Since the fix, each `MOVED` extends the 1 s without forwarding, so a slot that a connection uses more often is never forwarded again | Jedis pipelines every 400 ms got `MOVED` throughout 3.2 s | Open. It keeps the order, but a client that never reloads its map gets errors. Lettuce streams got no first `MOVED` in 48 drains |
| EVALSHA gets `NOSCRIPT` right after a forwarded EVAL of its script, if it goes to another node | One pipeline for three owners | Open. Nothing is executed |

Wrong guesses: forwarded replies of 50 MB pass through the mailbox without reaching `--max-push-buffer`. `get_values` can return a hash with expired
fields, but its callers only reject the type. A backup omits the cluster version, so a restore cannot raise it.

### Recorded runs

Development builds, with data on tmpfs, at a load average of about 60 on 32 cores. 0ed832b differs from 24d6923 in the class of a handoff's log reads.

| Run | Product | Faults | Checked | Violations |
|---|---|---|---|---|
| `promises`, 25 tests, `PROMISES_ROUNDS=1` | 0ed832b | 132 | 773,857 reads, 284,934 writes, 537,188 application operations, 172,421 pipelined commands, 613 listings | 0 |
| The same | 24d6923 | 132 | 714,913 reads, 264,891 writes, 251,956 application operations, 195,935 pipelined commands, 412 listings | 0 |
| `tercet-chaos soak --seed 93000 --runs 4`; longest gap 3.08 s | 0ed832b | 108 | 1,871,724 operations | 0 |
| `tercet-chaos soak --seed 94000 --runs 4`; longest gap 3.64 s | 24d6923 | 109 | 2,113,624 operations | 0 |
| `tercet-sim --seed 9300000 --count 30000`; longest recovery 2.90 s | 0ed832b | 1,794,082 | 43,507 witness sessions, 10,825 releases | 0 |
| `tercet-sim --seed 9400000 --count 30000`; longest recovery 2.80 s | 24d6923 | 1,780,920 | 43,217 witness sessions, 10,862 releases | 0 |

Writes resumed within 2.30 s in every sequence that times them. The single cases of the first table ran before 24d6923.

### Changes to tests

None was weakened.

| Change | As strict as before? |
|---|---|
| A stalled mock claimant makes no connection, and mocks report used memory | Yes. All 98 planner tests also pass if the claimant connects |
| A distributed recorder probes between pipelines | Yes. The gap's definition and limit are the same, and so is the load of a single recorder |
| `serving_notice_reaches_every_node` | Removed with the broadcast. `release_notice_reaches_only_its_recipient` covers the relay |
| `active_field_expiry_is_bounded` keeps a live field | Stricter: it checks each batch. Another test covers a hash without one |
| `exists e` counts as a cheap command | Stricter |
| The import's failure is provoked with MOVE, not RENAME | By design: RENAME across slots is now followed. The exit status and the secrecy of the password are still checked |
| The simulator's `verify_snapshot`; `rolling_restart`; the controller's fixtures; the restore's selectors; the disk scheduler's tests | Yes. They were refactored or extended |

### Not checked

Forwarding met signals only: no partition, TLS or real client library. Takeovers and heals in large clusters were only read, since no run had more than six compute
nodes. Controller data of format 2 was not opened. The patches to Lua, the `unsafe` code, the disk scheduler, the engine's read path, and the changes to import and export were not read.

## Repeat for cluster version 6

This check is by a model that wrote none of the product's code. It covers the changes since 40fbccf1, and is one command, `xtask/promise_check/promise_check.py`.

At e1a11607, **no reply was wrong and no acknowledged write was lost. One random schedule exceeded the 10 s of P5**, for one slot on one connection, so the command exits with status 1.

### What the manual now also promises

| Promise | Source | Check |
|---|---|---|
| With `--host`, the replica in the owner's zone confirms a read, which is still linearizable | guarantees.md, Read modes | Every run has `--host`. One fault cuts off an owner together with its local replicas. Stopped clocks were not run |
| A successor holds the hot keys, and serves no outdated one after a takeover, a second failure or a scale-out | hot-keys.md | The record |
| A read replica is never stale, shows no uncommitted write, and keeps a pipeline's order | read-replicas.md | The record, in which each acknowledged write is also read at once at another endpoint; `tercet-chaos --replica-reads`; `replay` with its readers at replicas, as a temporary variant |
| A JSON document has the guarantees of any value, also in the feed, a standby and a backup | json.md | The record, for six commands on top-level members |
| A conditional EXEC tests its condition atomically, and a null reply means no effect | commands.md | The record, for `IFEQ`. A null reply counts as a read |
| `UNKNOWNOUTCOME` with "not executed" never takes effect | request-order.md | The record |
| The feed has each committed change, whole transactions and each slot's order, and repeats only identical lines | changes.md | It is the order that must explain the record. It is killed and resumed |
| A feed into a stream has each line exactly once | changes.md | Compared with the first feed, for one slot. The stream is in the failing cluster |
| A standby shows a past state of each slot, with whole transactions. A planned failover loses nothing | standby.md | Its reads must match ascending states. It is read back after `demote` and `promote`. `--abandon-source` was not run |
| `inspect` prints the keys at the end of the backup | inspect.md | Compared with the final state, for six slots. `--time` and `--since` were not run |
| Parts of a restore or an import add up, and `--finish` succeeds only then | backup.md, migration.md | Three parts that end inside groups of 64 slots; single cases with killed parts and `--exact` |
| `drain --permanent`, a scale-out and a storage replacement lose nothing | deployment.md | The record, with a crash while the interim successors are in force |
| A rebuilt replica has exactly its peers' data, also between two releases | storage.md | Its zone's owners restart and load from it. The scrubber must find no difference |
| 40fbccf1 upgrades by a rolling restart, and rolls back until the finalization | deployment.md | `tercet-chaos record` throughout. 40fbccf1 restores a backup that the new binary made before the finalization |

### The checker

`replay` gets the order of writes from a list that each of them appends to, so it has no plain writes, and Valkey is its model, so it has no JSON.
Here every write stores a unique ID, and the change feed supplies the order. The feed need not be trusted: if any order explains all replies in real time, the
history is linearizable. A second model applies the feed's lines, and must equal the model of the commands after each transaction.

The load is an open loop, and a fifth of it uses a slot map of up to 16 s ago, so deposed owners and unlisted replicas keep getting requests. Beside it, bursts of large values
exceed `--max-memory`, and memtables of 2 MiB cause constant compaction. Partitions are nftables rules, so TCP sees real loss, also on the links between compute nodes,
which `tercet-chaos` cannot cut.

Each run plants 16 violations in one slot's history, and fails unless the checker names each correctly. One defect was also planted in the server: a follower accepted
a read index from up to 5 ms before the read. Two runs of 20 s each found it, but only in one slot of 48, at a load average of 80. A smaller lag could therefore pass a short run.

### Findings

The first three findings came from reading, and were then reproduced. The last came from the final run.

| Finding | Evidence | State |
|---|---|---|
| One slow replica delayed every write of its replica set, once an owner wrote over 8 MB/s (F3) | Write p99 of small SETs beside 30 MB/s: 248 and 274 ms if the replica stalls for 200 of 205 ms, and 360 ms if its link carries 12 MB/s. 40fbccf1 has under 1 ms | Fixed in 3834c4d3 |
| Parts of an import with different versions of a function library all succeeded, and the last one won | Two files that a single import refuses | Fixed in 16a99b61 |
| Since e5237d49, the JSON deltas that a flush drops depended on a random hash. Its two computations then differed on all three replicas, and all writes stopped | Three `JSON.SET` commands on 400,000 elements; 63 failed flushes | Fixed in b1dbc1ce, before any release |
| A connection that names itself ioredis got `UNKNOWNOUTCOME` for one slot for 10.69 s, although the slot's owner was healthy and acknowledged other clients' writes (P5) | `random-21001`, once. It was not repeated | Open, as O21 |

In that last case, a node that had forwarded an ioredis write for the slot was cut off, which opened the connection's retry window. Six seconds later another node failed, and the
owner took over some of its slots. By `RetryWindow::refuses_write`, a second recovery extends a window that is still open, and the window keeps refusing the slots of the first. Each lasts
up to 5.5 s for a client whose writes have gaps, which fits the times in the record. The owner's power loss ended the observation. This explanation comes from the logs and the code, and a unit test of that function shows such a refusal. It was not repeated on real processes.

Wrong guesses: compaction and rebuilds copy compressed blocks, so members of about a block's size seemed likely to break a large key's index. 48,000 random commands
with such members matched Valkey through eight rebuilds and restarts. Compressed frames are gated on the cluster version, and 40fbccf1 ignores the new field of the `identity` file.
The layout with three replica sets applies only to a new cluster, so an upgrade does not meet it. The pace of confirmations decides only when a renewal leaves, not what confirms a read.

### Recorded runs

Release builds. The final run had 12 cores and seed 21, and took 9 min 14 s while other tests raised the machine's load average to between 34 and 102. Its gaps are therefore no measure of recovery time.

| Part, at e1a11607 | Faults | Checked | Longest gap | Violations |
|---|---|---|---|---|
| `features` | 19 sequences | 96,215 writes and 276,416 reads, with 146,865 at replica ports and 15,873 at the standby | 4.06 s | 0 |
| `three-sets` | 19 sequences | 135,614 writes and 388,057 reads, with 205,926 at replica ports and 22,447 at the standby | 2.72 s | 0 |
| `upgrade` | 27 restarts, 5 lost disks, 5 crashes of an owner and one of all nodes | 2,169,660 operations | 2.54 s | 0 |
| `chaos` | 99 | 2,385,480 operations | 3.09 s | 1, the one above |
| `game`, at 10,000 operations per second | A crash, a pause of 15 s, a zone's loss | Three runs of 25 s, in which 899, 268 and 432 operations failed | 0.47 s | 0 |

| Earlier run | Product | Result |
|---|---|---|
| All five parts, one or two times each | bbda1998 | No violation. `chaos` had 105 faults |
| All five parts | 5e2bea19 | No violation. `chaos` had 115 faults. It and `three-sets` had gaps of 8.14 and 7.94 s at a load average of up to 160, whose cause is unknown. Alone, the fault of the second had 0.90 s |
| The slow replica of the first finding, in six cases | 5e2bea19 | Write p99 of 1.4 to 4.1 ms, from up to 401 |
| 24 producers that repeat `XADD IDMP` through eight faults | A development build after e5237d49 | Each of 51,419 messages once, also on a standby and in a restored backup |
| `tercet-chaos record` on one event loop that shed 363,847 pipelines | 5e2bea19 | No wrong answer in 304,405 operations. The refusals lasted over 10 s, as long as the overload |

### Not checked

Stopped or wrong clocks, TLS, users and real client libraries were not in these runs, and all ran on one machine. A follower's own confirmation of read indexes (fe413016) was
read and ran under all faults, but its comparison of clocks met no stopped one. `--abandon-source`, nested JSON paths under faults, and the changes to full disks beyond one `fill-disk` fault were not run.

### Changes to tests

| Change | As strict as before? |
|---|---|
| Two messages of `--finish` | Yes. The tests still require a failure and its text |
| `tercet-chaos` takes `UNKNOWNOUTCOME` with "not executed" for a refusal | Stricter: that write must never take effect |
| `returns.rs` accepts any preload that is not urgent | Not by itself, but `launch.rs` now requires the exact preload of each kind of move |
| The import tests' proxy answers the loader's `CLIENT SETINFO` itself, and the rename test waits longer for its script | Yes, and that script's reply is now checked |
