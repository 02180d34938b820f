# Abandoned writes executed after some waits, and half-closed pipelines were cut

- **Found by** independent testing of clients (model-run).
- **Symptom.** A write executed after its client's close if it followed a long command, or preceded 12 MB of input. A half-closed
  pipeline of short waits was cut.
- **Cause.** A running operation did not count as a wait, the FIN was behind unread input, and waits were measured from the last
  read.
- **Fix.** Any wait of 150 ms, measured from its start, makes the node read ahead and check the connection.
- **Tests.** `disconnection::write_behind_a_long_command_of_its_connection_is_discarded`,
  `parked_write_before_a_long_pipeline_is_discarded`, `half_closed_connection_completes_a_long_pipeline_of_short_waits`.
