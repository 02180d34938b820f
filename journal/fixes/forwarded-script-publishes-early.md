# A forwarded script published before the connection's earlier write

- **Found by** independent testing of clients (model-run).
- **Symptom.** Of two scripts for different owners, the second one's message came 100 to 200 ms before the first one's write.
- **Cause.** The commands for different owners were sent concurrently.
- **Fix.** A batch ends before a script that follows a command for another owner. After UNKNOWNOUTCOME, the rest of the pipeline
  is not forwarded.
- **Tests.** `message_order::forwarded_script_publishes_after_the_earlier_commands_for_other_owners`.
