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
