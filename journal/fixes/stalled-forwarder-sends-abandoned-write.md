# A stalled node forwarded an abandoned write

- **Found by** the investigation of [a test failure](paused-forwarder-test.md).
- **Symptom.** A write that was sent just before a pause of its forwarding node overwrote a newer one after the pause, in 8 of 1,500 tries.
- **Cause.** The node stopped between its check of the connection and its send. Nothing bounded that delay.
- **Fix.** The check follows the owner's previous message on the tunnel. If that is over 150 ms old by the owner's clock, the owner asks for a new
  check before it executes. So a stall counts like any other wait: after less than 150 ms, the write of a closed connection can still execute.
- **Regression.** Independent review (model-run) showed that no request was accepted at a round trip of 150 ms. A delay that repeats now counts as the
  round trip (`forwarding::write_is_forwarded_over_a_slow_link`).
- **Two stalls.** Found by reading: after one stall, any shorter one counted as the round trip too. The two delays must now be within 150 ms of each other
  (`long_stall_is_no_round_trip_for_a_shorter_one`; not reproduced with real processes). The owner cannot tell two equal stalls from a slow link, on which
  a request can arrive after its client has closed, as one from the client itself can.
- **Cost.** One more message for each forwarded batch, and one more round trip on a tunnel that is new or was idle for 150 ms.
  A tunnel to or from a node of cluster version 4 is not covered.
- **Test.** `disconnection::owner_discards_a_forwarded_write_that_arrives_long_after_its_client_has_closed`.
