# Modelling the protocol

## Problem

Fencing, tail recovery, leases, rollback and replica change interact, and the simulator only samples their
interleavings. The `EpochStart` rule needs four epochs to matter: its shortest counterexample has 22 steps.

## Options

- **Run the production state machines under stateright**, or model explicit message queues. Not built: buffers
  and messages in flight multiply the states, and four epochs take 2.6 million states without them.
- **Make a request and its effect one step (chosen).** Any step that a sender has become able to cause stays
  enabled, which covers delay, duplication and loss. Commits happen at the earliest step, the worst case for safety.

Logs and leases are separate models that share the controller, because no lease rule reads a log. They have 8.0 and
8.8 million states at three epochs; their product would be out of reach.

## Result

No violation of the implemented rules. One rule in the model is not in the original design: an owner must forget a
replica's acknowledgements when it reconnects. Otherwise a rolled-back replica is verified at the commit LSN, its
old acknowledgement then commits a record that it lacks, and a claimant that skips the third replica loses that
record. The writer already had this rule; the model shows in 17 steps that it is necessary.

## Configurations

A restarted replica has a matching mark in memory, a proof that it has lost data, or neither.

| Model | Epochs | Size | Replica change | Restart | States |
|---|---|---|---|---|---|
| Log | 3 | 1 write | yes | no | 605,397 |
| Log | 2 | 2 writes | yes | with rollback | 471,177 |
| Log (`--ignored`) | 3 | 1 write | yes | with rollback | 8,025,150 |
| Log (`--ignored`) | 4 | `EpochStart` only | no | no | 2,626,886 |
| Log | 2 | 2 witness acknowledgements | no | no | 296,168 |
| Log | 2 | 1 witness acknowledgement | yes | with rollback | 675,099 |
| Log | 2 | 1 write, 1 witness acknowledgement | no | no | 187,279 |
| Log (`--ignored`) | 2 | 2 witness acknowledgements | yes | with rollback | 3,662,430 |
| Log (`--ignored`) | 2 | 1 write, 1 witness acknowledgement | yes | with rollback | 3,530,583 |
| Log (`--ignored`) | 2 | 1 write, 2 witness acknowledgements | no | with rollback | 39,448,872 |
| Log (`--ignored`) | 3 | 1 witness acknowledgement | yes | no | 3,112,041 |
| Log (`--ignored`) | 3 | 2 witness acknowledgements | no | no | 29,993,022 |
| Log | 2 | 1 write | no | twice | 194,848 |
| Log | 2 | 1 write | no | beside its old process | 329,011 |
| Log | 2 | a deferred promise | no | with rollback | 89,487 |
| Log (`--ignored`) | 2 | 1 witness acknowledgement | no | twice | 1,193,809 |
| Log (`--ignored`) | 2 | 1 witness acknowledgement | no | beside its old process | 2,311,315 |
| Log (`--ignored`) | 2 | the same, a deferred promise | no | with rollback | 1,258,969 |
| Log (`--ignored`) | 2 | 1 write | yes | beside its old process | 433,029 |
| Log (`--ignored`) | 3 | `EpochStart` only | no | beside its old process | 7,130,577 |
| Lease | 3 | 1 tick | yes | yes | 1,556,734 |
| Lease | 2 | 3 ticks | yes | yes | 660,207 |
| Lease (`--ignored`) | 3 | 2 ticks | yes | yes | 14,850,444 |
| Confirmation | 2 | 3 ticks, and one stop of each clock | no | no | 2,374,792 |
| Lease transfer | 2 | the same | no | no | 556,487 |
| Hold | 1 | one stop of the clock | no | no | 582 |
| Read index | 2 | 3 writes, 2 reads at the follower | no | no | 196,054 |

## Removed rules

The tests remove one rule at a time and require a counterexample.

| Rule removed | Steps in the shortest counterexample |
|---|---|
| A replica rejects lower epochs | 13 (log), 9 (lease) |
| A claimant compares logs by epoch before length | 17 |
| That epoch comes from records, not from a received history | 16 |
| A replica truncates a divergent tail | 13 |
| A replica counts only once it holds `EpochStart` | 22 |
| A replica change counts only the two retained replicas | 9 (log), 11 (lease) |
| A replica change completes by compare-and-swap on its epoch | 18 |
| A restarted replica is unverified until it has caught up | 12 |
| A restarted replica takes its promise from the controller | 12 |
| An owner forgets the acknowledgements of a replica that reconnects | 17 |
| A mark in memory counts only if the log reaches it | 12 |
| It covers the witness log too | 12 |
| An unverified replica stores none | 13 |
| The mark of a process that still runs does not count | 12 |
| A claimant ignores processes before the boot in its topology | 13 |
| An owner learns a process's boot count before it attaches | 19 |
| A witness's acknowledgement counts only with its partner's | 11 |
| So does its promise | 11 |
| The partner's promise is verified | 13 |
| A witness with a new partner still depends on the earlier one | 12 |
| A witness copies a claimant's adopted records | 13 |
| A witness is released only after both its peers have acknowledged | 9 |
| And only from the records that they have acknowledged | 12 |
| A replica change has no witnesses | 16 |
| A claimant waits for the lease barrier | 9 |
| The barrier covers all earlier epochs | 11 |
| A restarted replica assumes an outstanding lease | 10 |
| No lease is longer than the one that it assumes | 11 |
| A lease counts from the request | 11 |
| A release names one epoch | 15 |
| A release notice cancels the barrier only if the adopted log ends in its epoch | 15 |
| A read waits for a confirmation | 9 |
| By a renewal that was sent after its arrival | 12 |
| The local replica confirms alone only from another host | 15 |
| And only if the same time has passed on both clocks | 17 |
| And only if the round trips are short enough to show that | 18 |
| That time counts from a reading before the quorum's renewal | 15 |
| A replica holds the records of a silent owner | 3 |
| Until the owner echoes a grant from after the silence | 6 |
| The owner reports a jump of the clock before that | 6 |
| A follower uses only a probe from after the read's arrival | 9 |
| A probe is confirmed like a read | 11 |
| A follower counts the owner's lease from a probe that arrived before its renewal | 14 |
| A claimant answers no probe until it serves | 12 |
| The index is what the owner knows to be committed, not what two replicas hold | 10 |
| The follower's table has reached the index | 9 |
| And has not passed it | 11 |
| Of the records that it pulls, it uses only those of the index's epoch | 10 |
