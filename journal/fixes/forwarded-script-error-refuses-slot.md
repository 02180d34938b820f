# A forwarded script's own error became the reply to other commands

- **Found by** independent testing of clients (model-run). The previous release did not have it.
- **Symptom.** In a drain, ioredis's INCRs got "BUSY player is in a trade", which a script had returned.
- **Cause.** The forwarding node recognized refusals by their error code, and repeated them for the rest of the pipeline.
- **Fix.** The owner knows whether it refused the script. To a node of this release, it sends any other error with such a code as a RESP3 blob
  error, which the forwarding node converts back.
- **Test.** `forwarding::error_that_a_forwarded_script_returns_refuses_no_other_command`.
