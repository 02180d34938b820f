# Journal

Each file records one design decision: the problem, every option with its numbers, what failed, and why one option was chosen.
An entry describes the code at the time of the decision, so it can be outdated. [docs/](../docs) describes the present.

[fixes/](fixes) has a short record of each bug, with its cause and its fix. Search it for a symptom with `git grep`.

## The log and leases

- [Log protocol: per-slot acknowledgements, and replicas that fill their own gaps](log-protocol.md)
- [Flow control: a window per replica set, and timeouts that follow progress](log-flow-control.md)
- [Large records](log-large-records.md)
- [Logs with holes: a lagging replica as a witness](log-witnesses.md)
- [What long commands and a catch-up cost other requests](log-bounded-costs.md)
- [Leases per claim, and expiry by the storage quorum's clock](log-leases-and-clocks.md)
- [An owner whose clocks were frozen served stale reads](frozen-clocks.md)
- [Reads that are confirmed within the owner's zone](zone-reads.md)
- [Replica reads ask the owner for a read index](read-index.md)
- [Endpoints of read replicas](read-replica-endpoints.md)
- [Serving reads at a follower](replica-serving.md)
- [Where a replica read's time goes](replica-read-latency.md)
- [One reader of the log](log-reader.md)
- [The change feed and `inspect`](change-feed.md)
- [A standby region](standby.md)
- [Retaining a reader's log while replicas move](reader-retention.md)
- [One decision for a promotion and its cancellation](standby-handover.md)

## Storage nodes

- [Own engine or lsm-tree](engine-library-comparison.md)
- [WAL layout and recovery](engine-wal.md)
- [Runs, compaction and read cost](engine-compaction.md)
- [Write amplification and bandwidth](storage-amplification.md)
- [Bulk loads and restores](bulk-ingest.md)
- [Group commit, leases and catch-up on a storage node](storage-threads.md)
- [CPU time of a storage node](storage-cpu.md)
- [One disk read per cold key](storage-cold-reads.md)
- [Reading a key in proportion to its size](storage-replay-cost.md)
- [One scheduler for the disk](storage-disk-scheduler.md)
- [A replica that was known to differ was served](storage-differing-replica.md)
- [A miss costs one disk read again](one-read-misses.md)
- [Reads on a limited disk](read-priorities.md)
- [Rebuilding a storage node](storage-rebuild.md)
- [Verifying a restarted disk](storage-restart-verification.md)
- [Trusting a disk without a restart](trusting-disks.md)
- [Catching up after a stalled disk](latency-disk-faults.md)
- [A peer confirms what a flush or compaction has written](confirmed-sections.md)
- [One comparison confirms all replicas of a slot](shared-comparisons.md)

## Controllers and placement

- [Failure detection and leader changes](controller-failure-detection.md)
- [The lease's expiry as the failure detector](detection-timeouts.md)
- [An owner that renews its leases but cannot commit](controller-blocked-owner.md)
- [A controller that may have lost its disk](controller-restart.md)
- [When the controller persists disk marks](controller-disk-marks.md)
- [Placement with few ranges](controller-placement.md)
- [Successors, and groups that move whole](placement-groups.md)
- [One leader for 5,000 nodes](controller-scale.md)
- [Nodes with an ambiguous identity](node-identity.md)
- [A compute node that only clients can reach](compute-isolation.md)

## Takeovers and planned moves

- [Serving a slot before it is loaded](takeover-on-demand.md)
- [The speed of background loading](takeover-loading.md)
- [Loading over real links, and on saturated cores](takeover-load-window.md)
- [The first second after a takeover](takeover-backlog.md)
- [Keeping other slots fast during a takeover](takeover-other-slots.md)
- [The compute side of a fetch](cold-fetch-client.md)
- [Loading that nothing waits for](cold-load-scheduler.md)
- [One lifecycle for owned and followed tables](cold-slot-lifecycle.md)
- [Successors that hold the hot set](hot-successors.md)
- [Hot keys are stored contiguously](hot-copies.md)
- [Use and memory limit the hot set](hot-set-size.md)
- [What following costs, and stable lists of hot keys](successor-cost.md)
- [Late requests after a warm takeover, and how long moves and claims wait](warm-moves.md)
- [Staying warm through a return, and recovering from a second failure](warm-returns.md)
- [Tenfold growth and its reversal, and why a cold takeover delayed other slots](launch.md)
- [The pause of a planned handoff](handoff-notices.md)
- [Evacuating a slow zone](handoff-evacuation.md)
- [Leaving a slow zone when the other two agree](slow-zone-agreement.md)
- [A slow zone keeps its slots while the other nodes are saturated](evacuation-at-saturation.md)
- [Moving load off a starved compute node](starved-nodes.md)
- [Measuring recovery as clients see it, and where it goes](recovery-time.md)
- [What limits recovery on separate machines](recovery-test-bed.md)
- [Recovery at peak load is slower with confirmed reads (open)](confirmed-reads-recovery.md)

## Data in memory

- [Memory per key](data-memory.md)
- [The large sorted set](data-sorted-set.md)
- [JSON documents: packed chunks, and deltas at exact locations](json.md)
- [Committed versions of a key](data-committed-versions.md)
- [Partly resident tables](data-residency.md)
- [Eviction without names](data-eviction.md)
- [A key above `--max-memory` was loaded for every command, and never served whole](oversized-key.md)
- [One budget for the buffers of all connections](client-memory.md)
- [The default of `--max-memory` follows from the peak](memory-plan.md)
- [Finding the hottest and the largest keys](hot-keys.md)
- [The queue of a slot's lock](slot-lock-queue.md)
- [A write reserves memory for what it logs](reservation-by-result.md)
- [Replaying a record costs about its size and its value's](replay-cost.md)

## Commands and scripts

- [Sessions: a synchronous hot path, and futures for everything that waits](compute-sessions.md)
- [Long scripts and commands delay only their own slot](compute-long-commands.md)
- [Work that the cost estimate did not see](compute-event-loop-holes.md)
- [Keys in several slots](compute-cross-slot.md)
- [Commands on all slots, while slots move](compute-keyspace.md)
- [KEYS, DBSIZE and FLUSHALL miss a slot that moves between two nodes' calls](keys-across-nodes.md)
- [How long a former owner lists a slot](slow-scan.md)
- [Byte-exact replies](commands-compatibility.md)
- [Commands of Redis 8 and Valkey 9 that need more than a handler](later-commands.md)
- [Conditions of EXEC](conditional-exec.md)
- [Embedding Lua](scripting-lua.md)
- [What a script leaves behind](scripting-isolation.md)
- [Scripts that outlive their node](scripting-durable-cache.md)

## Client libraries

- [The order of requests as a state machine](pipeline-state-machine.md)
- [A retry must not reorder a pipeline](retry-order.md)
- [One rule for the errors that libraries retry](retry-units.md)
- [The owner refuses retried writes after a recovery](retry-window.md)
- [Retries that the first retry window missed](retries-beyond-the-window.md)
- [Writes that do not await a reply](unawaited-writes.md)
- [Failing a write that a later one has overtaken](overtaken-writes.md)
- [Requests that arrive after their sender has given up](late-requests.md)
- [Reordering by clients that the server cannot prevent](client-retries-beyond-the-server.md)
- [Client recovery from a silent node](clients-failover.md)
- [Making clients leave a silent node](clients-silent-nodes.md)
- [Clients in planned moves, and replica reads](clients-handoffs.md)
- [Forwarding commands for clients that cannot follow MOVED](clients-forwarding.md)
- [Forwarding ends on an event](forwarding-ends-on-events.md)
- [Keeping shard subscriptions when their slot moves](clients-shard-feeds.md)
- [Every client, use and event](clients-matrix.md)
- [Recognizing a repeated write by its digest](repeated-writes.md)

## Speed

- [Shedding load only after clients have given up](load-shedding.md)
- [What the bug fixes cost](bug-fix-costs.md)
- [The baseline](baseline.md)
- [The first release's measurements](performance-first-release.md)
- [One reactor per event loop, and when a batch is sent](performance-reactor.md)
- [Batching appends and wake-ups](performance-batching.md)
- [Scaling to 8 event loops](performance-scaling.md)
- [Cache misses](performance-cache-misses.md)
- [Huge pages for entries](performance-huge-pages.md)
- [Profile-guided optimization and fat LTO](performance-compiler.md)
- [io_uring, partitioned slots and other allocators](performance-alternatives.md)
- [Connections use as few event loops as the load needs](event-loop-consolidation.md)
- [CPU time at saturation, and how often a saturated loop confirms reads](saturated-confirmations.md)
- [Measuring a request from its arrival to its reply](request-latency.md)
- [Fewer messages and timers between compute and storage nodes](append-pacing.md)
- [Where the CPU time of an operation goes](request-costs.md)
- [A loaded event loop polls instead of sleeping](busy-polling.md)
- [Confirmations and polling that follow the load](load-dependent-pacing.md)
- [Tail latency of a healthy cluster](latency-healthy.md)
- [Timing every command family](commands-go-wide.md)
- [One hot leaderboard](hot-slot.md)
- [Handler costs beside Valkey's](commands-handler-costs.md)
- [The worst ratios of the command families](command-ratios.md)
- [Traffic per operation](sizing-traffic.md)
- [What broke at each size](scale-rehearsals.md)
- [The customer's size on separate machines](full-size.md)

## Tools and operation

- [Backup and restore](backup.md)
- [Ending a backup at one time](backup-common-time.md)
- [Importing from Redis](import.md)
- [The way back to Redis](export.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Restarts and removals on Kubernetes](helm-chart.md)
- [Following the manual as an operator](operator-checks.md)
- [Restore and import send every value in parts](loading-in-parts.md)

## Testing

- [The simulator](storage-simulator.md)
- [Modelling the protocol](model-checking.md)
- [A scripted test for each known hazard](hazard-tests.md)
- [Fuzzing the parsers](fuzzing.md)
- [Checking the unsafe code](memory-checking.md)
- [Checking long histories](chaos-checker.md)
- [Injecting network and disk faults into real processes](chaos-fault-injection.md)
- [Real libraries, checked from the stored data](real-client-checker.md)
- [Independent promise check](independent-promise-check.md)
- [Isolating tests that run real clusters](testing-isolation.md)
- [Tests that passed without their safeguard](weak-fault-tests.md)
- [The load generator](bench-generator.md)
- [The peers' best configuration](bench-peer-settings.md)
