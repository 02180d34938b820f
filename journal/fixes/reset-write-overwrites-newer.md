# A write of a reset connection overwrote a newer write

- **Found by** independent testing (model-run) of [the fix that caused it](reset-during-confirmation.md).
- **Symptom.** A SET behind a PUBLISH, a login or a script without keys executed up to 150 ms after the reset, over an acknowledged SET.
- **Cause.** Each wait decided for itself what a reset means. This one continued, for clients that close without reading their replies.
- **Fix.** A node records when each key was written, by its hash. A write that is older polls its socket under the lock with which it executes, and is
  discarded after a reset. No wait can follow that check. Writes of reset connections are not recorded, so they do not discard each other.
- **Regression.** The first check was by slot. Independent review (model-run) showed that a writer of another key discarded 27 to 63 of 200 pipelines whose
  clients closed without reading (`write_of_a_reset_connection_is_not_discarded_for_another_key_of_its_slot`). Only scripts are still judged by slot.
- **Cost.** One hash and one store for each written key. An unacknowledged write is also discarded where the order does not matter, as for INCR.
- **Rejected.** The same rule after an orderly close, which looks like a half-close: any other writer of a slot would cut the pipeline of a client that
  awaits its replies. Such a write still executes after a wait of under 150 ms, which [the guarantees](../../docs/guarantees.md) allow.
  By key, the rule would still discard the INCR of a shared counter from each client that sends and closes, which Redis executes. `write_of_a_closed_connection_does_not_overwrite_a_newer_one` is expected to fail.
- **Test.** `disconnection::write_of_a_reset_connection_does_not_overwrite_a_newer_one`.
