# A long script inside MULTI got TRYAGAIN in a drain

- **Found by** reading the code, in independent testing of clients (model-run).
- **Cause.** EXEC was dispatched again only if the handoff stopped it between two commands. The error of a stopped script took another path.
- **Fix.** Both paths call `reroute_transaction`.
- **Test.** `pipeline_end::transaction_whose_script_a_handoff_stops_is_forwarded`.
